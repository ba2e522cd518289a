#!/usr/bin/env python3
"""Forty trucks join a fleet and are announced. A small sensor sends each a reading, is cut off and restarts. It must still
accept readings for them. CONTROL=1 leaves out the restart.

Cause: a sensor refuses a number whose key it lacks, and stored only as many announcements as fit a twentieth of its store.
"""

from kit import *

enrol("post", "sensor")
post, sensor = Node(1, [2]).start(), Node(2, [1], top="storage_bytes = 262144").start()
trucks = range(3, 43)
enrol("post", "sensor", *["truck" for _ in trucks])
post.publish(*[f"announce-{truck}-0" for truck in trucks])
need(until(sensor.meets, 60), "they did not meet")
for truck in trucks:
    need(until(lambda truck=truck: sensor.submit(truck, "smoke=41")[0] == 200, 60), "the announcement did not come")
post.stop()
if not CONTROL:
    sensor.stop().start()
refusals = [reply for code, reply in (sensor.submit(truck, "smoke=42") for truck in trucks) if code != 200]
finish(int(bool(refusals)), f"{len(refusals)} of {len(trucks)} readings are refused {refusals[:1]}")
