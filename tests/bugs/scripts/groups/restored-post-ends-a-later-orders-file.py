#!/usr/bin/env python3
"""A1, B5, B11, O1. A post sends one file in two orders, and a truck has the second copies. The node's disk is
restored from between the orders, and the first order is cancelled. The second must still arrive, but every node
deletes the file, and the members wait for it until it expires.

Cause: the second order uses the first one's charter (crates/node/src/objects/charters.rs:181), and the restored issuer
ends that charter with the last stub that it knows of (crates/node/src/objects.rs:234).

It showed in 3 runs of 4. CONTROL=1 restarts the post without the restore. Kit: groups.
"""

import os
import signal
import time

from kit import CONTROL, finish, fleet, need, until

links = [(1, 2), (2, 3), (2, 4)]
wires, post, truck, *members = fleet(["post", "truck", "sensor", "sensor"], links, settings={1: "[post]"})
for node in (post, *members):
    node.follow()
wires.join(1, 2)
body = os.urandom(50_000)
post.send_file("3,4", "misnamed", body, "--lifetime", "3d")
post.kill(signal.SIGTERM)
post.back_up()
post.start()
post.send_file("3,4", "v2", body)
time.sleep(35)
wires.cut(1, 2)
post.kill() if CONTROL else post.restore("data")
post.start()
need(post.command("group", "cancel", "misnamed").returncode == 0, "the first order was not cancelled")
wires.join(1, 2)
time.sleep(15)
wires.join(2, 3)
wires.join(2, 4)
has_come = until(lambda: all("v2.bin" in member.names() for member in members), 70)
state = post.command("group", "state", "v2", "--missing").stdout.splitlines()
finish(int(not has_come), f"the members got {[member.names() for member in members]}, and the post shows {state}")
