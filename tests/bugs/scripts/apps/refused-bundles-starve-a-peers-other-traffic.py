#!/usr/bin/env python3
"""A few hundred readings for an absent third party stop every file between two gateways that are connected.

gateway.md: a bundle for a peer that is away is refused, and the gateway "keeps it in the same way"; "alerts, tasks and
small messages pass a class that is stuck" (D18, D20). The brief: a connected path delivers within 30 s (A5). Only
default settings are used, and nothing fails: one peer is away.

Cause: `transferred` in gateway/src/agent/to_peers.rs. Each refusal for now pauses the peer's whole lane for 1 s, and
the refused bundle returns after 5 s with its old rank and ticket, so it goes before all that is newer. Five windows of
refused bundles therefore take every turn for good. Since 0.7.0 a gateway refuses all that it has for an absent peer.

Steps: site A exports its readings to a laboratory beyond site B's gateway, and its files to site B's post. The
laboratory is away. A sensor sends 400 readings of 300 bytes, and then a photograph. CONTROL=1 sends 20 readings.
"""

import os
import time

from kit import BINARY, CONTROL, finish, fleet, need, now, spawn, text_of, until

COUNT = 20 if CONTROL else 400
sensor, near, post, far = fleet("sensor", "truck", "post", "truck", links=[(1, 2), (3, 4)])
sensor.start().follow("reports"), near.start(), post.start().follow("inbox"), far.start()
sensor.has_met(), post.has_met()


def gateway(name, node, text):
    os.makedirs(f"{name}/spool")
    with open(f"{name}/gateway.toml", "w") as file:
        file.write(f'socket = "{node.socket}"\nspool = "spool"\n{text}')
    with open(f"{name}/log", "a") as log:
        spawn(BINARY, "gateway", "--settings", f"{name}/gateway.toml", stderr=log)
    need(until(lambda: " is open" in text_of(f"{name}/log"), 30), text_of(f"{name}/log"))


gateway(
    "b",
    far,
    """listen = "127.0.0.1:4556"
mesh = ["ipn:3"]
export.to = "ipn:7000.3"
peers = [
  { id = "ipn:2.0", accept_from = ["127.0.0.1"], plaintext = true },
  { id = "ipn:7000.0", accept_from = ["127.0.0.1"], plaintext = true },
]""",
)
gateway(
    "a",
    near,
    """export.to = "ipn:3.4"
export.reading = "ipn:7000.3"
peers = [{ id = "ipn:4.0", connect = "127.0.0.1:4556", plaintext = true, reaches = ["ipn:3", "ipn:7000"] }]""",
)
first = sensor.send(2, "bulk", "1" * 40_000)
need(until(lambda: "delivered" in sensor.outcomes(first), 40), "the first photograph did not cross")

for number in range(COUNT):
    sensor.send(2, "reading", f"{number:0300}")
    time.sleep(0.01)
time.sleep(10)
began, second = now(), sensor.send(2, "bulk", "2" * 40_000, lifetime_s=90)
if until(lambda: b"2" * 40_000 in post.bodies(), 100):
    finish(int(now() - began > 30), f"the photograph came after {now() - began:.1f} s, behind {COUNT} refused readings")
until(lambda: "expired" in sensor.outcomes(second), 20)
finish(1, f"the photograph never came, and was reported {sensor.outcomes(second)}, although its path stayed up")
