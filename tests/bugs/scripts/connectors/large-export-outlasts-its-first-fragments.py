#!/usr/bin/env python3
"""A peer takes the first fragment of a file over `max_bundle_bytes`, and stays away until that has expired. It must then be sent
the whole file. CONTROL=1 has a limit above the file's size."""

from kit import *

SIZE = 200_000
node, drone = fleet("post", "drone")
node.start(settings(1, 2))
drone.start(settings(2, 1))
Gateway("gateway", node, listens(top=f"export.lifetime_s = 20\nmax_bundle_bytes = {1 << 20 if CONTROL else 65536}"))
first = Peer(limit=70_000, verdict=lambda _: None if first.got else "ack")
need(lambda: node.status()["neighbours"], 20, "the drone")
api(drone, "/v1/files?to=1&class=bulk&lifetime_s=3600&receipt=true", os.urandom(SIZE))
need(lambda: first.got, 30, "a first fragment")
first.close()
time.sleep(30)
peer = Peer(limit=70_000)
had = lambda: sum({it["fragment"]: len(it["payload"]) for it in list(peer.got)}.values())
need(lambda: peer.got, 30, "the rest")
until(lambda: had() >= SIZE, 15)
finish(had() >= SIZE, f"the peer has {had()} live bytes of {SIZE}")
