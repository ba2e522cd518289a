#!/usr/bin/env python3
"""A post and an island of 30 fixed sensors. The post sends a file of 300 kB to a device that is out of reach for two minutes.

CONTROL=1: the device is in reach, at the far edge. Usage: absent-device-floods-the-island.py EMBERMESH
"""

from air import *

SENSORS, DEVICE, SIZE = range(2, 32), 99, 300_000
nodes, air = enrol({1: "post", DEVICE: "sensor", **{n: "sensor" for n in SENSORS}}), Air()
air.join(1, 2)
[air.join(a, b) for a in SENSORS for b in SENSORS if 0 < b - a <= 8]
if CONTROL:
    air.join(DEVICE, 31)
launch(nodes, air)
nodes[DEVICE].listen()
time.sleep(10)
before, file = air.bytes, nodes[1].submit(DEVICE, "bulk", SIZE)
time.sleep(115)
holders = sum(nodes[n].call("/v1/status")["counters"]["pieces_received"] > 100 for n in SENSORS)
air.join(DEVICE, 31)
if until(lambda: file in nodes[DEVICE].got, 60) is None:
    unsure("the file did not arrive")
times = (air.bytes - before) / SIZE
finish(times < 20, f"{holders} of 30 sensors got the file, and {times:.0f} times its size went on air")
