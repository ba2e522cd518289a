#!/usr/bin/env python3
"""A gateway's node is paused as it takes a peer's file of 600 kB, for longer than the file has to live. The file is
then delivered all the same.

HOW=start pauses it as the upload begins, and HOW=middle half way through. CONTROL=1 does not pause it.

Kit: apps.
"""

import contextlib
import os
import signal
import socket
import time
from pathlib import Path

from kit import CONTROL, Gateway, Peer, background, bundle, finish, fleet, need, now, stop, until

LIFETIME_S, PAUSE_S = 10, 15
AFTER_BYTES = {"start": 0, "middle": 300_000}[os.environ.get("HOW", "start")]


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
        far.connect(node.socket)
        background(carry, near, far), background(carry, far, near)


def carry(source, sink):
    uploaded = None
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            uploaded = 0 if b"POST /v1/files" in data else uploaded
            if uploaded is not None:
                uploaded += len(data)
                if uploaded > AFTER_BYTES and not pauses:
                    pause()
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def pause():
    pauses.append(now())
    if not CONTROL:
        node.process.send_signal(signal.SIGSTOP)
        background(lambda: time.sleep(PAUSE_S) or node.process.send_signal(signal.SIGCONT))


post, node = fleet("post", "truck")
post.start().follow(), node.start(), post.has_met()
pauses, gateway = [], Gateway(node, peer='classes = ["bulk"]')
stop(gateway.process)
background(relay, socket.create_server("relay.sock", family=socket.AF_UNIX))
settings = Path("gateway/gateway.toml")
settings.write_text(settings.read_text().replace(node.socket, os.path.abspath("relay.sock")))
gateway.start()

peer = Peer()
peer.send(bundle((1, 4), os.urandom(600_000), 1, LIFETIME_S, blocks=[(7, 0)]))
need(until(lambda: pauses, LIFETIME_S), "the upload did not begin")
last = bundle((1, 4), b"last" * 100_000, 2, blocks=[(7, 0)])
need(until(lambda: peer.send(last) == "ack", 60), "the second file was refused")
need(until(lambda: b"last" * 100_000 in post.bodies(), 60), "the second file did not come")
time.sleep(5)
late = [it["at"] - pauses[0] for it in post.entries if it.get("bytes") == 600_000 and it["at"] > pauses[0] + PAUSE_S]
finish(int(bool(late)), f"delivered after {late[0]:.0f} s of its {LIFETIME_S}" if late else "not delivered late")
