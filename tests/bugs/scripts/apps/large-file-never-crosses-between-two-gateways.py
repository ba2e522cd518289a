#!/usr/bin/env python3
"""A file that is larger than the mesh's share of the spool never crosses from one gateway of 0.7.0 to another.

gateway.md: "The gateway splits and joins fragments as needed", and "joins bundles of up to `max_bundle_bytes`, so raise
that at a gateway that is sent larger files" (D16, D110). Only for a peer with custody or keys must a file fit the spool.
Nothing fails, and neither log says why the file waits.

Cause: the sender spools such a file in fragments of 1 MiB until its share is full (`spool` in node/finding.rs), and
makes room only when one is acknowledged. Since 0.7.0 the receiver refuses each fragment until it has all of them
(agent/answers.rs). So the same fragments are sent again for the file's whole lifetime, and later files wait too. K60
blames other programs for this, but here both ends are this release. With the default spool it takes a file of 225 MiB.

Steps: a spool of 20 MB has a share of 4.4 MB. A sensor sends a file of 8 MB, and later one of 100 kB. CONTROL=1 sets
`one_disk` at the receiver, as 0.6.0 behaved.
"""

import os

from kit import BINARY, CONTROL, finish, fleet, need, now, spawn, text_of, until

sensor, near, post, far = fleet("truck", "truck", "post", "truck", links=[(1, 2), (3, 4)], rate_bps=100_000_000)
sensor.start().follow("reports"), near.start(), post.start().follow("inbox"), far.start()
sensor.has_met(), post.has_met()


def gateway(name, node, text):
    os.makedirs(f"{name}/spool")
    with open(f"{name}/gateway.toml", "w") as file:
        file.write(f'socket = "{node.socket}"\nspool = "spool"\n{text}')
    with open(f"{name}/log", "a") as log:
        spawn(BINARY, "gateway", "--settings", f"{name}/gateway.toml", stderr=log)
    need(until(lambda: " is open" in text_of(f"{name}/log"), 30), text_of(f"{name}/log"))


def send(size):
    with open("file", "wb") as file:
        file.write(body := os.urandom(size))
    need(sensor.command("send", "--to", 2, "--receipt", "--file", "file").returncode == 0, "the file was refused")
    return body


def loopback_mb():
    return int(next(line for line in text_of("/proc/net/dev").splitlines() if "lo:" in line).split()[1]) / 1e6


gateway(
    "b",
    far,
    f"""listen = "127.0.0.1:4556"
mesh = ["ipn:3"]
export.to = "ipn:2.3"
peers = [{{ id = "ipn:2.0", accept_from = ["127.0.0.1"], plaintext = true, one_disk = {str(CONTROL).lower()} }}]""",
)
gateway(
    "a",
    near,
    """spool_bytes = 20_000_000
max_bundle_bytes = 2_000_000
export.to = "ipn:3.4"
peers = [{ id = "ipn:4.0", connect = "127.0.0.1:4556", plaintext = true, reaches = ["ipn:3"] }]""",
)
first = send(3_000_000)
need(until(lambda: first in post.bodies(), 60), "a file of 3 MB did not cross in fragments")
began, large = now(), send(8_000_000)
if until(lambda: large in post.bodies(), 60):
    finish(0, f"the file came after {now() - began:.0f} s")
before, small = loopback_mb(), send(100_000)
if until(lambda: large in post.bodies(), 60):
    finish(0, f"the file came after {now() - began:.0f} s")
warnings = (text_of("a/log") + text_of("b/log")).count("WARN")
finish(
    1,
    f"no file of 8 MB after 120 s; a later one of 100 kB came: {small in post.bodies()}; "
    f"{loopback_mb() - before:.0f} MB were sent in the last minute; the logs have {warnings} warnings",
)
