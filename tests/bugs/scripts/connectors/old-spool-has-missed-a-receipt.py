#!/usr/bin/env python3
"""A gateway's spool is a copy from before the second gateway passed an export on. A later spool had read that receipt,
and was lost before it acknowledged the message. The source must still hear `delivered`."""

from kit import *

source, near, far = nodes = fleet("post", "post", "post")
for number, node in enumerate(nodes, 1):
    node.start(settings(number, *{1, 2, 3} - {number}))
first = Gateway("first", near, "export.to = 'ipn:7000.3'\ngateways = [{ node = 3, reaches = ['ipn:7000'] }]")
reports = Follower(source, "reports")
message = submit(source, 2, "reading", "smoke=41", receipt=True)
need(lambda: api(far, "/v1/status")["store_use"]["inbox"], 120, "the export to reach the second gateway's node")
stop(first.process, signal.SIGKILL)

Gateway("second", far, listens(top="gateways = [{ node = 2 }]"))
peer = Peer(verdict=lambda _: "ack")
need(lambda: api(near, "/v1/status")["reports_unread"], 120, "the second gateway's receipt")
# This is what the lost spool did.
page = api(near, "/v1/reports?reader=gateway&wait_s=60")
api(near, f"/v1/reports?reader=gateway&max=0&from={page['next']}")

first.start()
until(lambda: reports.outcomes(message), 120)
finish(reports.outcomes(message) == ["delivered"], f"the source has heard {reports.outcomes(message)}")
