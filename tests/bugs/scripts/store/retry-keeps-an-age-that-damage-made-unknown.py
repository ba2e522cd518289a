#!/usr/bin/env python3
"""The first two pages of a lone sensor's log go bad, and its application submits its readings again. All must arrive.

The control spoils the second and third pages.
"""

import glob

from kit import *

wires, post, sensor = fleet(["post", "sensor"], [(1, 2)])
post.follow("inbox"), sensor.follow("reports")
bodies = [os.urandom(900) + b"a" * 4100 for _ in range(5)]


def send_all():
    return [sensor.send(1, "reading", body, 300, key=str(n), receipt=True)["id"] for n, body in enumerate(bodies)]


send_all()
sensor.kill()
with open(max(glob.glob(f"{sensor.data}/v1-*.log")), "r+b") as segment:
    segment.seek(4096 if CONTROL else 0)
    segment.write(os.urandom(8192))
sensor.start()
names = send_all()
wires.join(1, 2)
assert until(lambda: sensor.meets() == [1], 60), "the two did not meet"
until(lambda: all(name in post.had() for name in names), 35)
lost = [sensor.outcomes(name) for name in names if name not in post.had()]
finish(int(bool(lost)), f"of {len(names)} retries that were accepted, {len(lost)} did not come; their reports: {lost}")
