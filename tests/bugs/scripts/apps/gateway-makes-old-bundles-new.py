#!/usr/bin/env python3
"""A bundle that is two hours old enters the mesh with the age zero, so the post shows an old alert as new.

CONTROL=1 gives the same messages to the node over HTTP, with `age_s`.

Kit: apps.
"""

import time

from kit import CONTROL, Gateway, Peer, bundle, finish, fleet, need, until

MESSAGES = [("reading", "temp_c=95", 0), ("reading", "temp_c=20", 7200), ("alert", "flames", 7200)]
LARGEST = [("alert", "a" * 2048, 7200), ("bulk", "b" * 200_000, 7200), ("bulk", "c" * 1_000_000, 7200)]

post, node = fleet("post", "truck")
post.start().follow(), node.start(), post.has_met()
Gateway(node, peer='classes = ["reading", "alert", "bulk"]')
peer = Peer()
for number, (kind, text, age_s) in enumerate(MESSAGES + LARGEST):
    if CONTROL:
        node.send(1, kind, text, age_s=age_s)
    else:
        to, created = (1, {"alert": 2, "reading": 3, "bulk": 4}[kind]), int((time.time() - age_s - 946_684_800) * 1000)
        data = bundle(to, text.encode(), number, 86400, created=created, blocks=[(7, age_s * 1000)])
        need(peer.send(data) == "ack", "it was refused")
need(until(lambda: len(post.bodies()) == len(MESSAGES + LARGEST), 30), "not all came")
ages = {entry["body"].decode(): entry["age_s"] for entry in post.entries}
errors = [round(ages[text] - age_s) for _, text, age_s in MESSAGES + LARGEST]
finish(int(any(abs(error) > 200 for error in errors)), f"the ages are wrong by {errors} s")
