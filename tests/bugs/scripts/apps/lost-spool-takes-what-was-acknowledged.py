#!/usr/bin/env python3
"""A gateway loses its spool while its node stays up, and with it what it has acknowledged to a peer.

WHAT=fragments is the first half of a file for the mesh, WHAT=transit a bundle for another peer, and WHAT=report a
status report for another peer. The sender offers again whatever is refused. CONTROL=1 only restarts the gateway.

Kit: apps.
"""

import os
import shutil
import time

from kit import CONTROL, Gateway, Peer, bundle, finish, fleet, need, stop, until

WHAT = os.environ.get("WHAT", "fragments")
FAR_PEER = '[[peers]]\nid = "ipn:8000.0"\naccept_from = ["127.0.0.1"]\nplaintext = true'
REPORT_RECEPTION = 1 << 14


def refused(peer, bundles):
    return [data for data in bundles if peer.send(data) != "ack"]


post, node = fleet("post", "truck")
post.start().follow(), node.start(), post.has_met()
gateway = Gateway(node, top="status_reports = true", more=FAR_PEER)
halves = [bundle((1, 4), b"half", 1, created=0, fragment=(at, 8), blocks=[(7, 0)]) for at in (0, 4)]
first, *rest = {
    "fragments": halves,
    "transit": [bundle((8000, 3), b"wind", 1)],
    "report": [bundle((1, 3), b"wind", 1, source=(8000, 1), flags=REPORT_RECEPTION)],
}[WHAT]
owed = refused(Peer(), [first]) + rest
stop(gateway.process)
if not CONTROL:
    shutil.rmtree("gateway/spool")
    os.mkdir("gateway/spool")
gateway.start()
peer, far = Peer(), Peer(node=8000)
for _ in range(3):
    owed = refused(peer, owed)
    time.sleep(1)
need(not owed, "the gateway did not acknowledge everything")
has_arrived = until(lambda: b"halfhalf" in post.bodies() or far.got, 15)
finish(int(not has_arrived), f"{WHAT}: " + ("arrived" if has_arrived else "acknowledged, and never arrived"))
