#!/usr/bin/env python3
"""A gateway takes custody of a task for another peer, and never passes it on.

Steps: a peer offers a task during the gateway's pause of 4 s, and is refused for lack of resources. It offers the task
again in two fragments. CONTROL=1 offers it whole again.

Cause: the fragments were taken for copies of the refused task's placeholder, which never leaves."""

import signal
import threading
import time

from kit import CONTROL, Gateway, Peer, bundle, dtn_now, finish, fleet, ipn, listens, need, settings, unproven, until

[edge] = fleet("post")
edge.start(settings(1))
second = '[[peers]]\nid = "ipn:8000.0"\naccept_from = ["127.0.0.1"]\nplaintext = true\n'
gateway = Gateway("gateway", edge, listens() + second)
sender, receiver, created = Peer(), Peer(node=8000), dtn_now()


def offer(part, number, span=()):
    claim = (13, [number, 5, ipn(7000, 0)])
    return sender.send(bundle((8000, 1), part, 1, created=created, fragment=span, blocks=[claim]))


gateway.process.send_signal(signal.SIGSTOP)
threading.Timer(4, gateway.process.send_signal, [signal.SIGCONT]).start()
offer(b"open", 1) != "ack" or unproven("the task was not refused")
time.sleep(5)
answers = [offer(b"open", 2)] if CONTROL else [offer(b"op", 2, (0, 4)), offer(b"en", 2, (2, 4))]
need(lambda: 2 in sender.custody_taken(), 20, "the custody signal")
until(lambda: receiver.got, 130)
got = [it["payload"] for it in receiver.got]
finish(got == [b"open"], f"the gateway answered {answers} and took custody, and the other peer got {got}")
