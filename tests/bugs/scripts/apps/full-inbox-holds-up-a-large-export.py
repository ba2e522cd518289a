#!/usr/bin/env python3
"""A file is first in the inbox of a gateway's node, which readings then fill. It waits while they keep coming, though
the second gateway and its peer are there, because the node has no room for the message that would carry it on.

CONTROL=1 gives that node a large store.

Kit: apps.
"""

import os
import time
from pathlib import Path

from kit import CONTROL, Gateway, Peer, background, finish, fleet, need, stop, until

STORE_BYTES, FILE_BYTES = 2_000_000, 300_000


def send_readings():
    while True:
        reading = {"to": 2, "class": "reading", "lifetime_s": 3600}
        source.call("/v1/batches", {"messages": [reading | {"text": os.urandom(900).hex()} for _ in range(50)]})
        time.sleep(0.25)


def take_slowly(_):
    time.sleep(0.02)
    return "ack"


settings = {1: "", 2: "" if CONTROL else f"storage_bytes = {STORE_BYTES}", 3: ""}
far, near, source = fleet("post", "post", "post", settings=settings, links=[(1, 2), (2, 3)])
far.start(), near.start(), source.start(), near.has_met(2)
Gateway(far, top="gateways = [{ node = 2 }]", name="far")
first = Gateway(near, top='gateways = [{ node = 1, reaches = ["ipn:7000-7001"] }]', name="near", port=4557)
source.call("/v1/files?to=2&class=bulk&lifetime_s=3600", os.urandom(FILE_BYTES))
need(until(lambda: near.call("/v1/status")["inbox_unread"], 30), "the file did not come")
stop(first.process)
# Until now, exports have waited for its own peer of this name.
path = Path("near/gateway.toml")
path.write_text(path.read_text().replace("ipn:7000.0", "ipn:9000.0"))

background(send_readings)
need(until(lambda: source.call("/v1/status")["counters"]["accepted"] > 1500, 60), "the readings were refused")
first.start()
peer = Peer(verdict=take_slowly)
need(until(lambda: peer.got, 30), "nothing left")
shown = lambda: (
    any(len(found["payload"]) == FILE_BYTES for found in peer.got)
    or any(item.get("bytes", 0) >= FILE_BYTES for item in far.call("/v1/inbox/watch?max=10000")["items"])
)
has_crossed = until(shown, 30)
finish(int(not has_crossed), f"{len(peer.got)} bundles left, and the file " + ("crossed" if has_crossed else "waits"))
