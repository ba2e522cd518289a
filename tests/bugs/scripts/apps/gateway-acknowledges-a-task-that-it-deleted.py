#!/usr/bin/env python3
"""A gateway acknowledges a peer's task that its node never accepted, and that it has itself deleted.

Breaks D20 ("acknowledges a bundle for the mesh only once the node has accepted it"). If the peer is an embermesh
gateway, the task's issuer then hears `delivered`.

Steps: the gateway's node is paused for 10 s, and a peer sends a task with 5 s to live. CONTROL=1 gives it an hour.

Cause: `may_acknowledge` takes any bundle that has left the spool undamaged for one that the node has
(crates/gateway/src/agent/answers.rs:24-26).

Kit: apps.
"""

import signal
import threading

from kit import CONTROL, Gateway, Peer, bundle, finish, fleet, need, until

node, device = fleet("post", "sensor", settings={1: ""})
node.start(), device.start().follow("inbox"), node.has_met()
Gateway(node, peer='classes = ["task"]')
peer = Peer()
need(until(lambda: peer.send(bundle((2, 1), b"hello", 0)) == "ack", 20), "the gateway took no task")
accepted_before = node.call("/v1/status")["counters"]["accepted"]

node.process.send_signal(signal.SIGSTOP)
threading.Timer(10, node.process.send_signal, [signal.SIGCONT]).start()
answer = peer.send(bundle((2, 1), b"land", 1, lifetime_s=3600 if CONTROL else 5))
until(lambda: b"land" in device.bodies(), 15)
accepted = node.call("/v1/status")["counters"]["accepted"] - accepted_before
finish(int(answer == "ack" and not accepted), f"the gateway answered {answer}; its node accepted {accepted} task(s)")
