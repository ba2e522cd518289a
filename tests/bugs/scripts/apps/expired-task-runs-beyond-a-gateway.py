#!/usr/bin/env python3
"""A cancelled task and an ended reading are reported `expired`, and are then delivered beyond the gateway.

Breaks B43 (`expired`: "not delivered, and never will be") and D110 (`in_doubt` if the peer may have it).

Steps: two meshes, 1-2 and 3-4, are joined by embermesh gateways at nodes 2 and 3, which are each other's peers. Node 3
is stopped for a while, and its gateway stays up. Post 1 sends a task and a short-lived reading, and cancels the task.
CONTROL=1 stops the far gateway along with its node.

Cause: while its node is away or refuses, a gateway answers XFER_REFUSE, but keeps the bundle and passes it on later
(crates/gateway/src/tcpcl/session/writer.rs:63, agent/answers.rs:28). The sending gateway takes any refusal for proof
that the peer lacks the bundle (agent/to_peers.rs:95), and so disclaims the message (agent/cache.rs, `withdraw`).

Kit: apps.
"""

import os
import signal
import subprocess
import time

from kit import BINARY, CONTROL, finish, fleet, need, spawn, stop, until


def gateway(node, settings):
    os.mkdir(f"spool-{node.number}")
    with open(path := f"gateway-{node.number}.toml", "w") as file:
        file.write(f'socket = "{node.socket}"\nspool = "spool-{node.number}"\n{settings}\nplaintext = true\n')
    return lambda: spawn(BINARY, "gateway", "--settings", path, stderr=subprocess.DEVNULL)


NEAR = """mesh = ["ipn:1"]
export = { to = "ipn:4.3", task = "ipn:4.1" }
[[peers]]
id = "ipn:3.0"
connect = "127.0.0.1:4556"
reaches = ["ipn:4"]"""
FAR = """mesh = ["ipn:4"]
listen = "127.0.0.1:4556"
export.to = "ipn:1.3"
[[peers]]
id = "ipn:2.0"
accept_from = ["127.0.0.1"]
reaches = ["ipn:1"]
classes = ["task", "reading"]"""

post, near, far, device = fleet("post", "truck", "post", "sensor", links=[(1, 2), (3, 4)])
post.start().follow("reports"), near.start(), far.start(), device.start().follow("inbox")
start_far = gateway(far, FAR)
far_gateway, _ = start_far(), gateway(near, NEAR)()
hello = post.send(2, "task", "hello")
need(until(lambda: b"hello" in device.bodies() and post.outcomes(hello), 40), "no task crossed the gateways")

far.kill(signal.SIGTERM)
if CONTROL:
    stop(far_gateway, signal.SIGTERM)
time.sleep(2)
sent = {b"ignite": post.send(2, "task", "ignite"), b"smoke=41": post.send(2, "reading", "smoke=41", lifetime_s=4)}
time.sleep(3)
need(post.command("cancel", sent[b"ignite"]).returncode == 0, "the cancellation was refused")
has_ended = {"expired", "in_doubt"}.intersection
need(until(lambda: all(has_ended(post.outcomes(it)) for it in sent.values()), 30), "no outcome came")

far.start()
if CONTROL:
    start_far()
post.send(2, "task", "later")
need(until(lambda: b"later" in device.bodies(), 50), "the later task did not come")
time.sleep(3)
false = [body.decode() for body, it in sent.items() if "expired" in post.outcomes(it) and body in device.bodies()]
finish(1 if false else 0, f"reported expired, and then given to the device: {false or 'nothing'}")
