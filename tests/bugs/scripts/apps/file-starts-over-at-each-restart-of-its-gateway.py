#!/usr/bin/env python3
"""A file that crosses in fragments begins again at each restart of the sending gateway, so it may never arrive.

gateway.md: "After a cut or a restart, it goes on from the last fragment that was acknowledged" (D16). The brief: large
transfers must not "restart forever" (A8). Between two gateways of 0.7.0 with default settings, no fragment is
acknowledged before the last has come, so nothing resumes, although the receiver has kept them all.

Cause: that a fragment was refused and should go last is only in memory (`put_last` in gateway/src/spool/queues.rs).
After a start, the first fragment goes first again.

Steps: a file of 3 MB goes in fragments of 200 kB over a link of 1.6 Mbit/s, which needs 15 s. The sender is stopped
cleanly and started every 8 s, ten times. CONTROL=1 sets `one_disk` at the receiver, as 0.6.0 behaved.
"""

import contextlib
import os
import signal
import socket
import time

from kit import BINARY, CONTROL, background, finish, fleet, need, spawn, stop, text_of, until


def gateway(name, node, text):
    os.makedirs(f"{name}/spool", exist_ok=True)
    with open(f"{name}/gateway.toml", "w") as file:
        file.write(f'socket = "{node.socket}"\nspool = "spool"\n{text}')
    opened = text_of(f"{name}/log").count(" is open")
    with open(f"{name}/log", "a") as log:
        process = spawn(BINARY, "gateway", "--settings", f"{name}/gateway.toml", stderr=log)
    need(until(lambda: text_of(f"{name}/log").count(" is open") > opened, 30), text_of(f"{name}/log"))
    return process


class Link:
    """A TCP proxy from port 5000 to 4556, of so many bytes a second. `carried` counts those of the caller."""

    def __init__(self, rate):
        self.rate, self.carried, self.server = rate, 0, socket.create_server(("127.0.0.1", 5000))
        self.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        background(self.accept)

    def accept(self):
        while True:
            caller, called = self.server.accept()[0], socket.create_connection(("127.0.0.1", 4556))
            background(self.pump, caller, called, 1), background(self.pump, called, caller, 0)

    def pump(self, source, sink, counts):
        with contextlib.suppress(OSError):
            while data := source.recv(self.rate // 20):
                time.sleep(len(data) / self.rate)
                sink.sendall(data)
                self.carried += counts * len(data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


sensor, near, post, far = fleet("truck", "truck", "post", "truck", links=[(1, 2), (3, 4)], rate_bps=100_000_000)
sensor.start().follow("reports"), near.start(), post.start().follow("inbox"), far.start()
sensor.has_met(), post.has_met()
gateway(
    "b",
    far,
    f"""listen = "127.0.0.1:4556"
mesh = ["ipn:3"]
export.to = "ipn:2.3"
peers = [{{ id = "ipn:2.0", accept_from = ["127.0.0.1"], plaintext = true, one_disk = {str(CONTROL).lower()} }}]""",
)
SENDER = """max_bundle_bytes = 200_000
export.to = "ipn:3.4"
peers = [{ id = "ipn:4.0", connect = "127.0.0.1:5000", plaintext = true, reaches = ["ipn:3"] }]"""
link = Link(200_000)
with open("file", "wb") as file:
    file.write(body := os.urandom(3_000_000))
need(sensor.command("send", "--to", 2, "--file", "file").returncode == 0, "the file was refused")
for run in range(1, 11):
    sender = gateway("a", near, SENDER)
    if until(lambda: body in post.bodies(), 8):
        finish(0, f"the file came in run {run}, after {link.carried / 1e6:.1f} MB")
    stop(sender, signal.SIGTERM)
wasted = link.carried / 1e6
need(wasted > 9, "the link was too slow")
gateway("a", near, SENDER)
need(until(lambda: body in post.bodies(), 60), "the file does not cross even with no restart")
finish(1, f"a file of 3 MB had not come after ten runs that sent {wasted:.1f} MB; it came once the restarts ended")
