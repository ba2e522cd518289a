#!/usr/bin/env python3
"""An Outbox's burst of alerts is listed twice at every post if the sensor has also sent one post a few alerts directly.
CONTROL=1 leaves out the direct alerts."""

import collections

from post_kit import *

one, two, sensor = fleet("post", "post", "sensor")
for node in one, two, sensor:
    node.start().follow("inbox")
sensor.has_met(2)
time.sleep(5)
if not CONTROL:
    for n in range(3):
        sensor.send(1, "alert", f"door {n}")
COUNT = 45
sensor.program(f"""
import time
from embermesh import Outbox
outbox = Outbox("outbox.db")
for n in range({COUNT}): assert outbox.alert(f"fire {{n}}")
time.sleep(999)
""")
need(
    until(lambda: all(sum(b.startswith(b"fire") for b in p.bodies()) == COUNT for p in (one, two)), 90),
    "the alerts did not come",
)
time.sleep(35)
twice = {
    p.number: [t for t, n in collections.Counter(a["body"]["text"] for a in alerts(p)).items() if n > 1]
    for p in (one, two)
}
finish(int(any(twice.values())), f"listed twice, by post: {twice}")
