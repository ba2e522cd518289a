#!/usr/bin/env python3
"""A task waits at a gateway while every clock is two hours ahead. The clocks are mended during a reboot of the
gateway's machine, and the gateway deletes the task, though its neighbour has stayed up.

A second task ends during the power cut, and must not leave. CONTROL=1 has right clocks throughout.

Kit: apps.
"""

import signal
import time
from pathlib import Path

from kit import CONTROL, Gateway, Peer, bundle, finish, fleet, need, stop, until
from post_kit import reboot

FAULTS = '[faults]\nclock_offset_file = "clock"\n'
FAR_PEER = '[[peers]]\nid = "ipn:8000.0"\naccept_from = ["127.0.0.1"]\nplaintext = true'

nodes = post, node = fleet("post", "truck", settings={1: FAULTS, 2: FAULTS})
for each in nodes:
    reboot(each, 0 if CONTROL else 7200).start()
node.has_met()
gateway = Gateway(node, top=f'clock_offset_file = "{node.folder}/clock"', peer="one_disk = true", more=FAR_PEER)
peer = Peer()
for number, (text, lifetime_s) in enumerate([(b"brief", 8), (b"land", 600)]):
    task = bundle((8000, 1), text, number, lifetime_s, created=0, blocks=[(7, 0)])
    need(peer.send(task) == "ack", "it was refused")
time.sleep(3)
stop(gateway.process), node.kill()
Path(post.folder, "clock").write_text("0")
post.process.send_signal(signal.SIGUSR1)
time.sleep(8)
reboot(node, 0).start()
gateway.start()
far = Peer(node=8000)
until(lambda: any(found["payload"] == b"land" for found in far.got), 30)
got = [found["payload"] for found in far.got]
finish(int(got != [b"land"]), f"the far peer got {got}")
