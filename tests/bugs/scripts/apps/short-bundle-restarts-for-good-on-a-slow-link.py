#!/usr/bin/env python3
"""A file of under 64,000 bytes never crosses a steady link on which it takes over 120 s. No fault is injected.

Promises: large transfers do not restart forever (brief), and an export waits for its peer and is then delivered (D110).

Steps: two gateways meet over a link of 3,200 bit/s, and a post sends a file of 55,000 bytes, which needs 140 s. The script
calls it a bug if the sender hangs up, while bytes are passing, and no file has come by the time that it should have.
CONTROL=1 sends 40,000 bytes, which need 100 s.
"""

import contextlib
import os
import socket
import time

from kit import CONTROL, finish, need, until
from trucks import Link, chain


def pump(link, source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(200):
            time.sleep(len(data) / 400)
            sink.sendall(data)
            link.bytes += len(data)
    for end in source, sink:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


Link.pump = pump
post, device, (site, far), (link,) = chain(0)
link.connect()
body = os.urandom(40_000 if CONTROL else 55_000)
file = post.call("/v1/files?to=2&class=bulk&lifetime_s=3600&receipt=true", body)["id"]
is_delivered = until(lambda: "delivered" in post.outcomes(file), 265)
hangups = site.log().count("the peer has stopped answering")
need(is_delivered or hangups, "the file is late for another reason")
news = (
    f"arrived: {body in device.bodies()}; reports: {post.outcomes(file)}; {hangups} hangups; {link.bytes} bytes crossed"
)
finish(0 if is_delivered else 1, news)
