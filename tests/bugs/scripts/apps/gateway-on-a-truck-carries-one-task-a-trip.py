#!/usr/bin/env python3
"""A gateway that meets its two peers in turn carries one task, and a few hundred readings, in each trip.

The brief: with "no end-to-end path at all", the job depends on "data and tasks still arriving" (A10, A11). gateway.md
says that a bundle for a peer that is away is refused and kept, so that it "passes it on when it can" (D20). Only
default settings are used, and all three gateways are of 0.7.0. The manual advises `one_disk` only as being faster, or
for a peer that does not offer again.

Cause: the middle gateway acknowledges nothing until the far one has it (gateway/src/agent/answers.rs), and the sender
offers a task only when the one before is acknowledged (`lines` in spool/queues.rs). So each task needs a whole round
trip, and the rest expire. Readings starve as in refused-bundles-starve-a-peers-other-traffic.py.

Steps: five tasks and 1,500 readings wait at site A. The truck is there for 25 s, and then at site B for 15 s, on
unlimited links. CONTROL=1 sets `one_disk` on the truck, as 0.6.0 behaved.
"""

import os
import time

from kit import BINARY, CONTROL, finish, fleet, need, spawn, stop, text_of, until


def gateway(name, node, text):
    os.makedirs(f"{name}/spool", exist_ok=True)
    with open(f"{name}/gateway.toml", "w") as file:
        file.write(f'socket = "{node.socket}"\nspool = "spool"\n{text}')
    opened = text_of(f"{name}/log").count(" is open")
    with open(f"{name}/log", "a") as log:
        process = spawn(BINARY, "gateway", "--settings", f"{name}/gateway.toml", stderr=log)
    need(until(lambda: text_of(f"{name}/log").count(" is open") > opened, 30), text_of(f"{name}/log"))
    return process


issuer, near, device, far, truck = fleet(
    "post", "truck", "sensor", "post", "truck", links=[(1, 2), (3, 4)], settings={4: ""}
)
issuer.start(), near.start(), device.start().follow("inbox"), far.start(), truck.start()
issuer.has_met(), device.has_met()
for number in range(5):
    issuer.send(2, "task", f"task {number}")
for number in range(1500):
    issuer.send(2, "reading", f"{number:0300}")
gateway(
    "truck",
    truck,
    f"""listen = "127.0.0.1:4556"
export.to = "ipn:2.3"
peers = [
  {{ id = "ipn:2.0", accept_from = ["127.0.0.1"], plaintext = true, one_disk = {str(CONTROL).lower()} }},
  {{ id = "ipn:4.0", accept_from = ["127.0.0.1"], plaintext = true, reaches = ["ipn:3"] }},
]""",
)
time.sleep(5)
PEER = 'id = "ipn:5.0", connect = "127.0.0.1:4556", plaintext = true'
site = gateway(
    "a", near, f'export.to = "ipn:3.3"\nexport.task = "ipn:3.1"\npeers = [{{ {PEER}, reaches = ["ipn:3"] }}]'
)
time.sleep(25)
stop(site)
gateway("b", far, f'mesh = ["ipn:3"]\nexport.to = "ipn:5.3"\npeers = [{{ {PEER}, classes = ["task", "reading"] }}]')
until(lambda: len(device.bodies()) == 1505, 15)
tasks = sum(body.startswith(b"task") for body in need(device.bodies(), "nothing came"))
finish(int(tasks < 5), f"one trip carried {tasks} of 5 tasks, and {len(device.bodies()) - tasks} of 1,500 readings")
