#!/usr/bin/env python3
"""With a `confidentiality_key`, a gateway refuses a legal alert or task as too large, and later tasks wait behind it.

Breaks D15 (a bundle becomes a message unless it is too large for its class): an alert may have 2 KiB, a task 64 KiB.

Steps: two meshes, 1-2 and 3-4, are joined by gateways that share a key. Post 1 sends an alert and a task of the largest
size, and then a short task. CONTROL=1 makes the first two 16 bytes shorter.

Cause: the size is checked before the payload is decrypted, so it includes the cipher's tag
(crates/gateway/src/agent/arrivals.rs, `route`; agent/labels.rs:72).

Kit: apps.
"""

import base64
import json
import os
import subprocess
from pathlib import Path

from kit import BINARY, CONTROL, finish, fleet, need, spawn, until

NEAR = """mesh = ["ipn:1"]
export = { to = "ipn:4.2", task = "ipn:4.1" }
[[peers]]
id = "ipn:3.0"
connect = "127.0.0.1:4556"
reaches = ["ipn:4"]"""
FAR = """mesh = ["ipn:4"]
listen = "127.0.0.1:4556"
export.to = "ipn:2.3"
[[peers]]
id = "ipn:2.0"
accept_from = ["127.0.0.1"]
classes = ["task", "alert"]"""

post, near, far, device = fleet("post", "truck", "post", "sensor", links=[(1, 2), (3, 4)])
post.start(), near.start(), far.start(), device.start().follow("inbox")
secret = base64.urlsafe_b64encode(os.urandom(32)).decode().rstrip("=")
Path("key").write_text(json.dumps({"kty": "oct", "enc": "A256GCM", "k": secret}))
Path("key").chmod(0o600)
for name, node, settings in ("near", near, NEAR), ("far", far, FAR):
    os.mkdir(name)
    settings = f'socket = "{node.socket}"\nspool = "{name}"\n{settings}\nplaintext = true\nconfidentiality_key = "key"'
    Path(f"{name}.toml").write_text(settings)
    spawn(BINARY, "gateway", "--settings", f"{name}.toml", stderr=subprocess.DEVNULL)
post.send(2, "task", "hello")
need(until(device.bodies, 40), "no task crossed the gateways")

post.send(2, "alert", "a" * (2048 - 16 * CONTROL))
post.send(2, "task", "t" * (65536 - 16 * CONTROL))
post.send(2, "task", "land")
until(lambda: len(device.bodies()) == 4, 70)
came = len(device.bodies()) - 1
finish(int(came < 3), f"of the alert, the large task and the later task, {came} reached the device")
