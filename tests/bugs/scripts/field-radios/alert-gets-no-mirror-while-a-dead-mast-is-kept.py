#!/usr/bin/env python3
"""An alert gets no second copy while its sensor keeps a dead mast, although it has met neighbours with room. It is then lost.

Promises: B10 (a second copy within 30 s), B14 (mirrored after a few seconds), R27 (one missed call ends a mirror's wait).
Steps: a mast with a line to the post, and eight sensors that all hear each other at 50 kbit/s with no loss. Five of them fill a
    third of the channel with readings. The mast burns. A sensor that has met another sensor accepts an alert 2 s later, and
    burns 40 s after that. A spare mast then starts. With CONTROL set, the five send nothing, so the channel is quiet.
Expected: the alert arrives from its mirror.
Got: it is on one disk for all of the 40 s, and never arrives. Release 0.7.0 mirrors it after 13 s.
Cause, by reading: on a contended channel `best_mirror` prefers the next hop, which is the dead mast. That cannot be asked, since
    it has yet to answer for the same pieces, and `await_mirror` starts its 10 s only if `contenders == 0`. So no other neighbour
    is tried until the meeting ends, which since 9564ea9c takes about a minute.
"""

import json
import time

from kit import CONTROL, Traffic, background, enrol, finish, now, until
from radios import Ground, Plain


def line(own, *others):
    peers = json.dumps([f"127.0.0.1:2300{other}" for other in others])
    return f'[radios.line]\nrate_bps = 1000000\nmtu = 1200\nbind = "127.0.0.1:2300{own}"\npeers = {peers}\n'


def met(node):
    return [neighbour["node"] for neighbour in node.status()["neighbours"]]


def load():
    while True:
        for sensor in sensors[3:]:
            Traffic().send(sensor, post, size=150)
            time.sleep(0.11)


air = Ground(50_000, 0.002)
post, mast, spare, *sensors = enrol("post", "truck", "truck", *["sensor"] * 8)
post.start(line(1, 2, 3)).follow()
mast.start(line(2, 1) + air.settings(Plain(air)))
for sensor in sensors:
    sensor.start(air.settings(Plain(air)))
time.sleep(45)
if not CONTROL:
    background(load)
time.sleep(30)
source = max(sensors[:3], key=lambda it: len(met(it)))
if len(before := met(source)) < 2 or mast.number not in before:
    finish(2, f"the source has met only {before}")

mast.process.kill()
time.sleep(2)
alert, began = Traffic(), now()
alert.send(source, post, "alert")
if not alert.sent:
    finish(2, "the alert was refused")
until(lambda: time.sleep(1) or source.status()["on_one_disk"] == 0, 40)
alone_s = now() - began
time.sleep(max(0, began + 40 - now()))
after = met(source)
source.process.kill()

spare.start(line(3, 1) + air.settings(Plain(air)))
spare_at = now()
time.sleep(20)
others = Traffic()
for sensor in sensors:
    if sensor is not source:
        others.send(sensor, post, "alert")
if not until(others.has_arrived, 120):
    finish(2, f"the mesh did not recover: {others}")
has_come = until(alert.has_arrived, 240)
outcome = f"arrived {now() - spare_at:.0f} s after the spare mast" if has_come else "is lost"
finish(int(not has_come), f"the alert {outcome}, with {alone_s:.0f} s on one disk; met {before}, then {after}")
