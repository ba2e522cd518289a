#!/usr/bin/env python3
"""A peer's alert with 5 s to live is delivered after 20 s, if the gateway's node is paused as it comes.

CONTROL=1 kills the node and starts it, in place of the pause.

Kit: apps.
"""

import signal
import time

from kit import CONTROL, Gateway, Peer, background, bundle, finish, fleet, need, now, until

post, node = fleet("post", "truck")
post.start().follow(), node.start(), post.has_met()
Gateway(node, peer='classes = ["alert"]')
peer = Peer()
need(peer.send(bundle((1, 2), b"first", 1)) == "ack", "it was refused")
time.sleep(3)
node.kill() if CONTROL else node.process.send_signal(signal.SIGSTOP)
sent = now()
background(peer.send, bundle((1, 2), b"short", 2, 5, blocks=[(7, 0)]))
time.sleep(20)
node.start() if CONTROL else node.process.send_signal(signal.SIGCONT)
late = until(lambda: [entry for entry in post.entries if entry.get("body") == b"short"], 15)
finish(int(bool(late)), f"delivered after {late[0]['at'] - sent:.0f} s of its 5" if late else "not delivered")
