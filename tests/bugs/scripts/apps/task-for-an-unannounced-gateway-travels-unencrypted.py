#!/usr/bin/env python3
"""A relay can read a task for a second gateway whose node is not yet announced at the first gateway's post.

Breaks G100: "A relay cannot read the readings, files and tasks that it carries".

Steps: those of task-for-a-second-gateway-travels-unencrypted.py, but node 4 is enrolled after the others.
ROLE=truck puts the first gateway on a node that is never given such keys.
CONTROL=1 pads the task to 3 kB, so that it would cross as a reading, and waits for the key.

Cause: `Keyring::awaits_key` goes by the flow's class, and so never holds back an alert.

Kit: apps.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from kit import BINARY, CONTROL, em, finish, fleet, need, spawn, until

role = os.environ.get("ROLE", "post")
post, near, truck = fleet("post", role, "truck", links=[(1, 2), (2, 3)], settings={1: "", 2: ""})
post.start(), near.start(), truck.start(), near.has_met(2)
em("enrol", "fleet", "--node", 4, "--role", "truck").check_returncode()
os.mkdir("spool")
Path("gateway.toml").write_text(f"""socket = "{near.socket}"
spool = "spool"
mesh = ["ipn:1-4999"]
export.to = "ipn:8000.1"
[[gateways]]
node = 4
reaches = ["ipn:8000"]
""")
gateway = spawn(BINARY, "gateway", "--settings", "gateway.toml", stderr=subprocess.DEVNULL)

secret = f"the gate code is {os.urandom(8).hex()}"
post.send(2, "task", secret + os.urandom(1500 * CONTROL).hex())
need(until(lambda: near.call("/v1/status")["inbox_unread"], 60), "the task did not reach the first gateway")
time.sleep(25)
need(gateway.poll() is None, "the gateway ended")
truck.kill(signal.SIGTERM)
is_plain = any(secret.encode() in it.read_bytes() for it in Path(truck.folder, "data").rglob("*") if it.is_file())
finish(int(is_plain), f"the task's text {'is' if is_plain else 'is not'} on the relay's disk in the clear")
