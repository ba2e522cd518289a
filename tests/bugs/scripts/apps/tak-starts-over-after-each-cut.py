#!/usr/bin/env python3
"""Over a TCP link that is cut every 3 s, TAK gets the same alerts again and again, and never gets the others.

Breaks D10 (a marker for each alert), on the flapping links of A8.

Steps: four sensors have raised 30 alerts each. The TAK server's connection ends after every 3 s, in which the post can
send 60 events. CONTROL=1 leaves the connection up.

Cause: each connection forgets what was sent, and begins in the same order (crates/post/src/cot/mod.rs:46). An alert
that was never sent does not go before a repeat (`Schedule::search`).

Kit: apps.
"""

import contextlib
import re
import socket

from kit import CONTROL, finish, fleet, need, now, until

feed = '[post.cot]\naddress = "127.0.0.1:8087"\ntransport = "tcp"'
post, *sensors = fleet("post", *["sensor"] * 4, settings={1: feed})
post.start()
alerts = {(sensor.number, f"fire {n}") for sensor in sensors if sensor.start() for n in range(30)}
for number, text in sorted(alerts):
    sensors[number - 2].send(1, "alert", text)
need(until(lambda: len(post.call("/v1/post/alerts?max=200")["alerts"]) == len(alerts), 30), "not all alerts came")

server, heard, end = socket.create_server(("127.0.0.1", 8087)), b"", now() + 60
while now() < end:
    with server.accept()[0] as link:
        link.settimeout(0.1)
        cut_at = end if CONTROL else now() + 3
        while now() < cut_at:
            with contextlib.suppress(TimeoutError):
                heard += link.recv(1 << 16)
markers = re.findall(r'uid="embermesh-\w+-((\d+)-\S*alert-\S+)"[^\n]*?<remarks>([^<]*)<', heard.decode())
# Markers that share a uid are one marker.
missing = alerts - set({uid: (int(source), text) for uid, source, text in markers}.values())
need(not missing or len(markers) > 2 * len(alerts), "the feed was too slow to tell")
finish(int(bool(missing)), f"{len(markers)} alert markers came, and {len(missing)} of {len(alerts)} alerts had none")
