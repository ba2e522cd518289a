#!/usr/bin/env python3
"""Behind a reverse proxy, `recv --save` and `run_tasks` keep a part of a file as the whole, and it is `delivered`.

Breaks A1, C27 (`recv` acknowledges an item once it is saved) and C112.

Steps: each of two sensors' programs reaches its node through a proxy that speaks HTTP/1.0 to the node, as nginx does by
default. Both nodes are restarted while a file of 3 MB is being fetched. CONTROL=1 has the proxy speak HTTP/1.1.

Cause: `/v1/messages/ID/body` has no Content-Length (crates/daemon/src/http/files.rs:123), so in HTTP/1.0 a cut looks
like the end. Neither client compares what it got with the entry's `bytes` (crates/cli/src/recv.rs:108,
clients/python/embermesh/node.py, `download`).

Kit: apps.
"""

import contextlib
import http.client
import os
import signal
import socket
import threading
from pathlib import Path

from kit import BINARY, CONTROL, background, finish, fleet, need, spawn, until


def proxy(node):
    """It restarts the node once, when the first body has begun to come."""
    listener, once = socket.socket(socket.AF_UNIX), threading.Lock()
    listener.bind(path := f"proxy-{node.number}.sock")
    listener.listen()

    def serve(near):
        with contextlib.suppress(OSError, http.client.HTTPException), near, socket.socket(socket.AF_UNIX) as far:
            stream = near.makefile("rb")
            call = stream.readline().decode().rpartition(" ")[0]
            body = stream.read(int(http.client.parse_headers(stream).get("Content-Length", 0)))
            far.connect(node.socket)
            far.sendall(f"{call} HTTP/1.{int(CONTROL)}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
            reply = http.client.HTTPResponse(far)
            reply.begin()
            if "/body" in call and once.acquire(blocking=False):
                node.kill(signal.SIGTERM)
                node.start()
            body = reply.read()
            head = f"Content-Type: {reply.headers['Content-Type']}\r\nContent-Length: {len(body)}\r\nConnection: close"
            near.sendall(f"HTTP/1.1 {reply.status} {reply.reason}\r\n{head}\r\n\r\n".encode() + body)

    def accept():
        while True:
            background(serve, listener.accept()[0])

    background(accept)
    return path


post, first, second = fleet("post", "sensor", "sensor")
post.start().follow("reports"), first.start(), second.start(), post.has_met(2)
spawn(BINARY, "recv", "--follow", "--save", "saved", "-s", proxy(first))
second.program(f"import embermesh; embermesh.run_tasks('tasks.db', print, socket='{proxy(second)}', save_in='saved')")

firmware = os.urandom(3_000_000)
sent = [post.call(f"/v1/files?to={to}&class=bulk&lifetime_s=3600&receipt=true", firmware)["id"] for to in (2, 3)]
need(until(lambda: all("delivered" in post.outcomes(it) for it in sent), 90), "the files were not reported delivered")
saved = [Path("saved", it).read_bytes() for it in sent]
said = f"both are `delivered`; of {len(firmware)} bytes, recv saved {len(saved[0])} and run_tasks {len(saved[1])}"
finish(0 if saved == [firmware, firmware] else 1, said)
