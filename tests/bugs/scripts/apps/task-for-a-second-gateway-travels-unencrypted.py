#!/usr/bin/env python3
"""A relay can read a post's task that is on its way from one gateway to another.

Breaks G100: "A relay cannot read the readings, files and tasks that it carries, and neither can someone who takes its
disk." Neither security.md nor gateway.md names this exception, and `pieces_not_encrypted` does not count it.

Steps: post 1 sends a task to the gateway at post 2, whose peer lies beyond a second gateway at post 4. Truck 3 joins
them, and post 4 is off. The script then searches the truck's data folder for the task's text. CONTROL=1 pads the task
to 3 kB, so that it crosses as a reading.

Cause: a task of under 1,800 bytes crosses as an alert (crates/gateway/src/agent/to_mesh.rs:238), and alerts are not
encrypted, so that crews can read them. The gateway adds no encryption of its own.

Kit: apps.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from kit import BINARY, CONTROL, finish, fleet, need, spawn, until

post, near, truck, far = fleet("post", "post", "truck", "post", links=[(1, 2), (2, 3), (3, 4)], settings={1: "", 2: ""})
post.start(), near.start(), truck.start(), near.has_met(2)
os.mkdir("spool")
Path("gateway.toml").write_text(f"""socket = "{near.socket}"
spool = "spool"
mesh = ["ipn:1-4999"]
export.to = "ipn:8000.1"
[[gateways]]
node = 4
reaches = ["ipn:8000"]
""")
spawn(BINARY, "gateway", "--settings", "gateway.toml", stderr=subprocess.DEVNULL)

secret = f"the gate code is {os.urandom(8).hex()}"
post.send(2, "task", secret + os.urandom(1500 * CONTROL).hex())
need(until(lambda: truck.call("/v1/status")["store_use"]["carried"], 60), "the truck got no copy")
time.sleep(15)
truck.kill(signal.SIGTERM)
is_plain = any(secret.encode() in it.read_bytes() for it in Path(truck.folder, "data").rglob("*") if it.is_file())
finish(int(is_plain), f"the task's text {'is' if is_plain else 'is not'} on the relay's disk in the clear")
