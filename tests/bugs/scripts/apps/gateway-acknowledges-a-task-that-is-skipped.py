#!/usr/bin/env python3
"""After one crash of its node, a gateway acknowledges a peer's live task, which then never runs.

gateway.md: while the node is down, the gateway "keeps the bundle all the same, passes it on when it can, and then
acknowledges the peer's next offer" (D20, D112). The brief: what is accepted is "never dropped before it is delivered or
expires" (A1). The task has an hour to live, and the peer hears nothing but the acknowledgement.

Cause: the gateway books only the head of each source's line, and submits in the order of arrival (`fill_batch` and
`booked` in gateway/src/agent/to_mesh.rs). If a head expires while the node is down, the task behind it gets a booking
of the new start, and goes before another source's task that has one of the old. The node accepts that one and skips it
(C12, K15). So the gateway overtakes its own retry, takes the answer for success, and never sends the task again.

Steps: while the node restarts, a peer offers a1, which lives 15 s, and a2 from one source, and b1 from another,
all for one device. The node is killed as the gateway submits a1 and b1, and is down until a1 has ended.
CONTROL=1 gives a1 an hour too.
"""

import contextlib
import socket
import time
from types import SimpleNamespace

from kit import CONTROL, Gateway, Peer, background, bundle, finish, fleet, need, until

node, device = fleet("post", "drone", settings={1: ""})
node.start(), device.start().follow("inbox"), node.has_met()
state = SimpleNamespace(has_crashed=False)


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if data.startswith(b"POST /v1/batches") and not state.has_crashed:
                node.kill()
                state.has_crashed = True
            sink.sendall(data)
    for end in source, sink:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def proxy(server):
    while True:
        near, far = server.accept()[0], socket.socket(socket.AF_UNIX)
        if far.connect_ex(node.socket):
            near.close()
        else:
            background(pump, near, far), background(pump, far, near)


def task(name, lifetime_s=3600):
    return bundle((2, 1), name, name[1], lifetime_s, source=(7000 + name[0], 1), blocks=[(7, 0)])


background(proxy, socket.create_server("proxy.sock", family=socket.AF_UNIX))
Gateway(SimpleNamespace(socket="../proxy.sock"), peer='classes = ["task"]')
peer = Peer()
tasks = [task(b"a1", 3600 if CONTROL else 15), task(b"a2"), task(b"b1")]
node.kill()
need(all(peer.send(one) != "ack" for one in tasks), "a task was acknowledged while the node was down")
node.start()
need(until(lambda: state.has_crashed, 10), "the gateway submitted nothing")
time.sleep(16)
node.start()
for one in *tasks[1:], task(b"b2"):
    need(until(lambda one=one: peer.send(one) == "ack", 30), "a task was never acknowledged")
need(until(lambda: b"b2" in device.bodies(), 90), "a later task did not run")
until(lambda: b"b1" in device.bodies(), 30)
ran = b", ".join(device.bodies()).decode()
finish(int("b1" not in ran), f"the gateway acknowledged a2, b1 and b2, and the device ran {ran}")
