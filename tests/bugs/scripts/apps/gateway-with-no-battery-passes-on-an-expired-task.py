#!/usr/bin/env python3
"""A peer's task ends while its gateway's machine is off. That has no battery clock, and starts with no neighbour in
reach. The gateway passes the task on as alive.

CONTROL=1 gives the machine a battery clock.

Kit: apps.
"""

import time

from kit import CONTROL, Gateway, Peer, bundle, finish, fleet, need, stop, until
from post_kit import reboot

OFF_S = 25
SETTINGS = f'battery_clock = {str(CONTROL).lower()}\n[faults]\nclock_offset_file = "clock"\n'
FAR_PEER = '[[peers]]\nid = "ipn:8000.0"\naccept_from = ["127.0.0.1"]\nplaintext = true'

post, node = fleet("post", "truck", settings={2: SETTINGS})
post.start(), reboot(node, 0).start().has_met()
gateway = Gateway(node, top=f'clock_offset_file = "{node.folder}/clock"', peer="one_disk = true", more=FAR_PEER)
need(Peer().send(bundle((8000, 1), b"land", 1, 20, created=0, blocks=[(7, 0)])) == "ack", "it was refused")
stop(gateway.process), node.kill(), post.kill()
time.sleep(OFF_S)
reboot(node, 0 if CONTROL else -OFF_S).start()
gateway.start()
far = Peer(node=8000)
has_left = bool(until(lambda: far.got, 15))
finish(int(has_left), "the task left after its lifetime" if has_left else "the task did not leave")
