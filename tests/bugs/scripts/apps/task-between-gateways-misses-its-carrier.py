#!/usr/bin/env python3
"""A task for a second gateway does not leave with the carrier that passes, if the first node lacks the other's key.

Steps: a post sends a task to the gateway on truck 2, whose peer lies beyond a gateway on truck 4. Truck 3 is in range
of the first for 30 s, and then of the second. CONTROL=1 keeps the first in range. Release 0.5.0 delivers the task.

Cause: the carrier takes only the question for the key (`require_key_of`, in crates/node/src/outbox/controls.rs). The
answer is kept only in memory, so this happens again after each start.

Kit: apps.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from kit import BINARY, CONTROL, Gateway, Peer, finish, fleet, need, spawn, until

post, near, carrier, far = fleet("post", "truck", "truck", "truck", links=[(1, 2), (2, 3), (3, 4)], settings={1: ""})
Gateway(far.start(), peer='classes = ["task", "reading"]', more='[[gateways]]\nnode = 2\nreaches = ["ipn:9000"]')
peer = Peer()
far.kill(signal.SIGTERM)
post.start(), near.start(), carrier.start(), near.has_met(2)
os.mkdir("spool")
Path("near.toml").write_text(f"""socket = "{near.socket}"
spool = "spool"
mesh = ["ipn:1-4999"]
export.to = "ipn:7000.1"
[[gateways]]
node = 4
reaches = ["ipn:7000"]
""")
gateway = spawn(BINARY, "gateway", "--settings", "near.toml", stderr=subprocess.DEVNULL)
post.send(2, "task", "open the gate")
time.sleep(30)
need(gateway.poll() is None, "the gateway ended")
CONTROL or near.kill(signal.SIGTERM)
far.start().has_met()
has_come = until(lambda: peer.got, 90)
finish(int(not has_come), f"the task {'came' if has_come else 'did not come'} with the carrier")
