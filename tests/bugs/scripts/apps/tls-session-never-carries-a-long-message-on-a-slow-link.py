#!/usr/bin/env python3
"""Over TLS on a link of under about 4 kbit/s, one message of 20 kB stops all readings to a peer for its whole lifetime.

gateway.md: "An export waits for its peer as long as its message lives", and TLS is the default (D25, D110). The
reader means to bear slow links: "On a slow link one segment can take longer than that". In plaintext it does.

Cause: `next_message` in gateway/src/tcpcl/session/reader.rs looks for progress in the decrypted bytes. TLS yields none
until a record of 16 KiB is whole, so after 30 s the receiver ends the session as silent. A payload of up to 64,000
bytes is never split, and it goes first in each new session. `Session::run` of the MQTT bridge has the same test.

Steps: a link of 3.2 kbit/s carries a reading of 20 kB, which needs 50 s, and then a small one. CONTROL=1 uses plaintext.
"""

import contextlib
import os
import socket
import subprocess
import time

from kit import BINARY, CONTROL, background, finish, fleet, need, now, spawn, text_of, until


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
CERTIFY = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 9 -subj /CN=g -keyout g.key"
subprocess.run(f"{CERTIFY} -out g.pem -addext subjectAltName=DNS:g.example".split(), check=True, capture_output=True)
TLS = 'tls = { certificate = "../g.pem", key = "../g.key", authorities = "../g.pem" }'
SECURITY = "plaintext = true" if CONTROL else 'tls_name = "g.example"'
gateway(
    "b",
    far,
    f"""listen = "127.0.0.1:4556"
mesh = ["ipn:3"]
export.to = "ipn:2.3"
{TLS}
peers = [{{ id = "ipn:2.0", accept_from = ["127.0.0.1"], {SECURITY} }}]""",
)
link = Link(400)
gateway(
    "a",
    near,
    f"""export.to = "ipn:3.3"
{TLS}
peers = [{{ id = "ipn:4.0", connect = "127.0.0.1:5000", reaches = ["ipn:3"], {SECURITY} }}]""",
)
sensor.send(2, "reading", "first")
need(until(lambda: b"first" in post.bodies(), 40), "a small reading did not cross")
began = now()
sensor.send(2, "reading", os.urandom(10_000).hex())
time.sleep(2)
sensor.send(2, "reading", "last")
if until(lambda: len(post.bodies()) == 3, 220):
    finish(0, f"both came within {now() - began:.0f} s")
sessions = text_of("b/log").count("began")
finish(
    1, f"{len(post.bodies()) - 1} of 2 readings came in 220 s, in {sessions} sessions that carried {link.carried} bytes"
)
