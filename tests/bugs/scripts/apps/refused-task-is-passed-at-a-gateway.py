#!/usr/bin/env python3
"""A peer's task that the gateway has refused for now is passed by a later one.

Breaks gateway.md: "Tasks from one source to one destination leave one at a time, in order."

Steps: the gateway refuses the peer's first task. The peer offers a second, as dtn7 would, and then both again.
HOW=late: the first comes during a pause of 4 s, and is offered again after 125 s.
HOW=fragments: it comes in two fragments during such a pause.
HOW=full: the node is off, and the peer's readings have filled the spool. The second comes once they have left.
CONTROL=1 has the first come whole during a pause, and offers it again at once.

Cause: only a placeholder holds later tasks back (crates/gateway/src/agent/placeholders.rs). It lasts two minutes, and
none is made for a fragment, or without room.

Kit: apps.
"""

import os
import signal
import time

from kit import CONTROL, Gateway, Peer, background, bundle, finish, fleet, need, until

HOW = "soon" if CONTROL else os.environ.get("HOW", "fragments")
# Its peer sends a fragment only once the one before is acknowledged.
PEER = 'classes = ["task", "reading"]\none_disk = true'
device, edge = fleet("sensor", "post", settings={2: ""})
device.start().follow("inbox"), edge.start().has_met()
gateway = Gateway(edge, top="spool_bytes = 2000000\nmax_bundle_bytes = 100000", peer=PEER)
peer, created = Peer(), int((time.time() - 946_684_800) * 1000)
parts = [(b"op", (0, 4)), (b"en", (2, 4))] if HOW == "fragments" else [(b"open", ())]
first = [bundle((1, 1), part, 1, created=created, fragment=span) for part, span in parts]
second = bundle((1, 1), b"shut", 2, created=created)


def ran():
    return [body.decode() for body in device.bodies() if len(body) == 4]


if HOW == "full":
    edge.kill(signal.SIGTERM)
    for number in range(10, 110):
        peer.send(bundle((1, 3), os.urandom(30_000), number))
else:
    gateway.process.send_signal(signal.SIGSTOP)
    background(lambda: (time.sleep(4), gateway.process.send_signal(signal.SIGCONT)))
need("ack" not in [peer.send(part) for part in first], "the first task was not refused")
HOW == "full" and edge.start()
time.sleep(10)
peer.send(second)
time.sleep(115 * (HOW == "late"))
for transfer in (*first, second):
    need(until(lambda transfer=transfer: peer.send(transfer) == "ack", 60), "a task was refused for good")
need(until(lambda: len(ran()) >= 2, 30), "the tasks did not come")
finish(int(ran() != ["open", "shut"]), f"the peer offered open and then shut, and the device ran {ran()}")
