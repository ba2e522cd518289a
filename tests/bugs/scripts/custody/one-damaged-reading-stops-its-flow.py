#!/usr/bin/env python3
"""A cut-off sensor holds readings of 5 s and of an hour by turns. Its oldest, of a day, has 8 bad bytes. It meets its post.

Every live reading must arrive, and every other be reported expired. With CONTROL=1 nothing is damaged.
CAP=128000 gives the post a small store. OVERSIZE=1 with that uses a reading too large for the post in place of damage.
"""

from kit import *

post, sensor = members("post", "sensor")
post.peers.append(sensor)
sensor.peers.append(post)
post.cap = int(os.environ.get("CAP", 0)) or None
is_oversize = "OVERSIZE" in os.environ
sensor.start().follow()
body = os.urandom(3_000_000 if is_oversize and not CONTROL else 300)
sensor.upload(post, body, "reading", lifetime=86400)["id"]
short, live = [], []
for _ in range(6 if post.cap else 12):
    replies = sensor.batch([sensor.message(post, b"r" * 50, lifetime=life) for _ in range(500) for life in (5, 3600)])
    short += [reply["id"] for reply in replies[::2]]
    live += [reply["id"] for reply in replies[1::2]]
sensor.stop()
if not (CONTROL or is_oversize):
    sensor.spoil(body[100:116]) or give_up("the reading is not on the disk")
sensor.start()
time.sleep(8)
post.start().follow()
missing = lambda: sum(name not in post.got for name in live)
unsettled = lambda: sum("expired" not in sensor.reports.get(name, []) for name in short)
until(lambda: time.sleep(1) or not (missing() or unsettled()), 120)
say(post.brief(), sensor.brief())
finish(
    not (missing() or unsettled()),
    f"{missing()} of {len(live)} live readings did not come; {unsettled()} of {len(short)} have no `expired`",
)
