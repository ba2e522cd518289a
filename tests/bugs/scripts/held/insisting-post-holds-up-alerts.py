#!/usr/bin/env python3
"""Sensor 3 - post 2, whose application is down - post 1, which reads and has one reading in doubt. Every alert for any post
must reach post 1 within 30 s (A5), but that post stalls itself for a minute whenever its doubts change.

CONTROL=1: post 1 keeps its disk, and so has no doubt.
"""

from kit import *

wires, one, two, sensor, late = fleet(["post", "post", "sensor", "sensor"], [(3, 2), (2, 1), (4, 1)])
one.follow(), wires.join(3, 2), wires.join(2, 1), wires.join(4, 1)
first = late.send(1, "reading")
need(until(lambda: one.got(first), 30), "the nodes did not meet")
first = sensor.send("any_post", "alert")
need(until(lambda: one.got(first), 120), "post 2 did not stall")
one.is_reading = False
time.sleep(11)
old = late.send("any_post", "reading")
time.sleep(2), wires.cut(4, 1)
one.kill() if CONTROL else one.wipe()
one.start()
one.is_reading = True
wires.join(4, 1), time.sleep(10)
sent = {}
for _ in range(24):
    sent[sensor.send("any_post", "alert")] = now()
    time.sleep(5)
until(lambda: all(map(one.got, sent)), 40)
delays = [round((one.got(alert) or now()) - at) for alert, at in sent.items()]
need(CONTROL or old in json.dumps(one.call("/v1/doubts")), "nothing is in doubt")
finish(int(max(delays) > 30), f"the alerts took {delays} s")
