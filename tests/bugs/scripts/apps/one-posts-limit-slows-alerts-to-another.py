#!/usr/bin/env python3
"""Another program on a sensor has used up the limit on alerts for post 1, and goes on sending it one every 1.3 s. An Outbox is given
12 alerts. Post 2, whose limit is untouched, must have them within 30 s. CONTROL=1 has no other program."""

from post_kit import *

one, two, sensor = fleet("post", "post", "sensor")
for node in one, two, sensor:
    node.start().follow("inbox")
sensor.has_met(2), time.sleep(5)
door = lambda: (
    "id" in (sensor.call("/v1/messages", {"to": 1, "class": "alert", "lifetime_s": 600, "text": f"door {now()}"}) or {})
)


def hog():
    while True:
        time.sleep(1.25), until(door, 9)


if not CONTROL:
    until(lambda: not door(), 20), background(hog)
began = now()
sensor.program(
    "import time\nfrom embermesh import Outbox\no = Outbox('outbox.db')\nfor n in range(12): o.alert(f'fire {n}')\ntime.sleep(999)"
)
times = lambda: [round(e["at"] - began) for e in two.entries if e.get("body", b"").startswith(b"fire")]
until(lambda: len(times()) == 12, 70)
finish(int(len(times()) < 12 or times()[-1] > 30), f"post 2 had them after {times()} s")
