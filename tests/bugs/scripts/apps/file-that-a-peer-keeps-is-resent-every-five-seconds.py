#!/usr/bin/env python3
"""A file that the next gateway keeps for an absent party is sent whole again every 5 s, and fills the link.

gateway.md: if the peer refuses a bundle, the gateway "logs the reason, and offers the bundle again every minute until
it expires" (D112). The brief: "Exchanges must not saturate links" (A6). Only default settings are used.

Cause: `transferred` in gateway/src/agent/to_peers.rs backs off, and logs, only after "not acceptable". A refusal for
now always waits REFUSED_RETRY_MS, and since 0.7.0 that is a gateway's normal answer while the next peer is away. It
comes after the last byte, so each offer costs the whole file.

Steps: one file of 1 MB goes over a link of 2 Mbit/s to site B, for a laboratory that is away. The bytes of the second
minute are counted. CONTROL=1 has the laboratory connected.
"""

import contextlib
import os
import socket
import time

from kit import BINARY, CONTROL, Peer, background, finish, fleet, need, spawn, text_of, until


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
    """listen = "127.0.0.1:4556"
export.to = "ipn:7000.3"
peers = [
  { id = "ipn:2.0", accept_from = ["127.0.0.1"], plaintext = true },
  { id = "ipn:7000.0", accept_from = ["127.0.0.1"], plaintext = true },
]""",
)
link, laboratory = Link(250_000), CONTROL and Peer()
gateway(
    "a",
    near,
    """export.to = "ipn:7000.4"
peers = [{ id = "ipn:4.0", connect = "127.0.0.1:5000", plaintext = true, reaches = ["ipn:7000"] }]""",
)
with open("file", "wb") as file:
    file.write(os.urandom(1_000_000))
need(sensor.command("send", "--to", 2, "--file", "file").returncode == 0, "the file was refused")
need(until(lambda: link.carried > 1_000_000, 40), "the file did not cross")
time.sleep(60)
before = link.carried
time.sleep(60)
copies, warnings = (link.carried - before) / 1e6, text_of("a/log").count("WARN")
finish(int(copies > 2.5), f"it was sent {copies:.1f} times in the second minute, and the log has {warnings} warnings")
