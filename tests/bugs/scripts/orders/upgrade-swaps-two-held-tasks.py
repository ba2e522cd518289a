#!/usr/bin/env python3
"""A post of 0.5.0 holds two tasks for one file, a long one and then a short one. Its store is full of other tasks when it is
upgraded. The member runs the second before the first. CONTROL=1 runs BINARY throughout.

Promise: A4; CHANGELOG: "Tasks that 0.5.0 is holding need no step"; holding.rs: "the oldest order first". N9 lets later tasks pass
a held one, so whether this counts is a matter of reading.
Cause: post/src/orders/held.rs `release`: an order that the node refuses for want of room "holds up no other order", and the
node orders holds by when it took them.
"""

from pathlib import Path

from kit import *

old = None if CONTROL else os.environ["OLD"]
enrol("post", "truck", "sensor", binary=old)
peers = {1: [2], 2: [1, 3], 3: [2]}
nodes = [
    Node(n, peers[n], binary=old, top="storage_bytes = 1300000", rest="[post]" if n == 1 else "").start() for n in peers
]
post, _, sensor = nodes
readings, inbox = Reader(post), Reader(sensor)
time.sleep(3)
readings.paused = inbox.paused = True
time.sleep(2)
Path("v").write_bytes(os.urandom(6000))
must("group", "send", "3", "--file", "v", "--key", "v", "-s", post.socket, binary=old)
for text in ("held0" + "x" * 4000, "held1"):
    must("group", "send", "3", text, "--after", "v", "--key", text[:5], "-s", post.socket, binary=old)
for node, to, kind in ((sensor, 1, "reading"), (post, 3, "task")):
    while until(lambda node=node, to=to, kind=kind: node.submit(to, os.urandom(2600), kind, receipt=True)[0] == 200, 5):
        pass
for node in nodes:
    node.stop().binary = None
    node.start()
    time.sleep(4)
readings.paused = inbox.paused = False
Reader(post, "reports"), Reader(sensor, "reports")


def held():
    return [one["body"][:5].decode() for one in list(inbox.items) if one.get("body", b"").startswith(b"held")]


need(until(lambda: len(held()) == 2, 120), f"only {held()} ran")
finish(int(held() != ["held0", "held1"]), f"they ran in the order {held()}")
