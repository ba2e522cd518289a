#!/usr/bin/env python3
"""A source's clock is two hours behind. Through a gateway, its new alert is shown as two hours old, and its hot
reading is taken for part of a fire of two hours ago, so that the post raises no alert for the new one.

HOW=mesh makes the source a sensor behind another gateway, and HOW=peer a peer that sends no age block.
CONTROL=1 gives it a right clock.

Kit: apps.
"""

import os
from pathlib import Path

from kit import CONTROL, Gateway, Peer, bundle, finish, fleet, need, stop, until
from post_kit import alerts

FAULTS = '[faults]\nclock_offset_file = "clock"'

settings = {1: f"[post]\n{FAULTS}", 2: FAULTS, 3: FAULTS, 4: ""}
links = [(1, 2), (1, 3), (2, 3), (3, 4)]
post, node, far, sensor = fleet("post", "truck", "truck", "sensor", settings=settings, links=links)
# The others are put forward, because a node gives no date from before its enrolment.
for each in post, node, far:
    Path(each.folder, "clock").write_text("0" if CONTROL else "7200")
clock = f'clock_offset_file = "{node.folder}/clock"'
post.start().follow("inbox").command("post", "add-rule", "temp_c > 60").check_returncode()
node.start(), far.start(), sensor.start(), far.has_met(3)
more = '[[peers]]\nid = "ipn:3.0"\naccept_from = ["127.0.0.1"]\nplaintext = true\nclasses = ["reading", "alert"]'
near = Gateway(node, top=clock, peer='classes = ["reading", "alert"]')
if os.environ.get("HOW", "mesh") == "mesh":
    other = Gateway(far, top=clock, name="other", port=4557)
    for gateway, mesh, peer in [
        (near, "ipn:1-2", more),
        (
            other,
            "ipn:3-4",
            '[[peers]]\nid = "ipn:2.0"\nconnect = "127.0.0.1:4556"\nplaintext = true\nreaches = ["ipn:1-2"]',
        ),
    ]:
        stop(gateway.process)
        path = Path(gateway.name, "gateway.toml")
        text = path.read_text().replace("ipn:1-4999", mesh) + peer
        path.write_text(
            text.replace('"ipn:7000.3"', '"ipn:1.3"\nexport.alert = "ipn:1.2"') if gateway is other else text
        )
        gateway.start()
    send = lambda kind, text: sensor.send(3, kind, text)
else:
    peer = Peer()
    service = {"alert": 2, "reading": 3}
    send = lambda kind, text: peer.send(bundle((1, service[kind]), text.encode(), service[kind], 86400))

node.send(1, "reading", "temp_c=70", age_s=7200)
first = need(until(lambda: alerts(post), 30), "the first fire raised no alert")
post.call("/v1/post/alerts/acknowledge", {"through": first[0]["number"]})
for age_s in 5400, 3600, 1800:
    node.send(1, "reading", "temp_c=15", age_s=age_s)
need(until(lambda: len(post.bodies()) == 4, 30), "the cool readings did not come")
send("reading", "temp_c=300"), send("alert", "flames")
need(until(lambda: len(post.bodies()) == 6, 60), "the new messages did not come")
until(lambda: len(alerts(post)) == 3, 10)
new = {it["body"]["text"]: round(it["raised_s_ago"]) for it in alerts(post) if not it["acknowledged"]}
finish(int(len(new) != 2 or max(new.values()) > 200), f"the new alerts, and their ages in seconds: {new}")
