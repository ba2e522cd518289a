#!/usr/bin/env python3
"""An alert that is reported `delivered` waits at a second gateway for longer than `export.lifetime_s`. It must still reach the peer.
CONTROL=1 has a longer lifetime."""

from kit import *

post, near, far = fleet("post", "truck", "truck")
post.start(settings(1, 2))
near.start(settings(2, 1, 3))
far.start(settings(3, 2))
reports = Follower(post, "reports")
export = f'export = {{ to = "ipn:7000.1", lifetime_s = {600 if CONTROL else 20} }}'
Gateway("near", near, f'mesh = ["ipn:1-9"]\n{export}\n[[gateways]]\nnode = 3\nreaches = ["ipn:7000"]\n')
Gateway("far", far, listens() + '[[gateways]]\nnode = 2\nreaches = ["ipn:8000"]\n')
need(lambda: len(near.status()["neighbours"]) == 2, 20, "the neighbours")
alert = submit(post, 2, "alert", "fire", receipt=True)
need(lambda: "delivered" in reports.outcomes(alert), 20, "the receipt")
time.sleep(35)
peer = Peer()
until(lambda: peer.got, 20)
finish(bool(peer.got), f"the peer had {[it['payload'] for it in peer.got]}; the source heard {reports.outcomes(alert)}")
