#!/usr/bin/env python3
"""While a post is full, LoRa sensors leave their readings on one disk for minutes, beside neighbours with room and on a channel that is 70% idle.

Promises: B10 and B11 (a neighbour with room gets a second copy within 30 s, and losing one node then loses nothing), B101 (or the source refuses).
Trigger: twelve sensors and their post are all in earshot at 5.5 kbit/s, with no duty cycle. The post's application has stopped and its
store has filled, so it refuses readings. Each sensor sends 20 bytes every 30 s. After three minutes one sensor burns, and the application returns.
Expected: its readings that are over a minute old arrive, as they do if the post had room (CONTROL=1).
Got: they are lost. With DUTY_CYCLE=0.1 it is the same, although the sensors' savings are growing. At 50 kbit/s the copies are made.
Cause, by reading: refused readings are offered again every few seconds, which keeps the channel contended for good. `is_untimely` in
crates/link/src/cell/neighbours/joining.rs then bars a join even for a second disk, so a sensor meets only its post. Under a duty cycle one that has a
standby can go without a mirror too, probably since `spare_what_rounds_carry` in crates/node/src/relay/mirror.rs takes an open offer for a handover.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from kit import CONTROL, Air, Modem, background, enrol, finish, now, until

SENSORS, DUTY = 12, os.environ.get("DUTY_CYCLE")
WIRE = '[radios.field]\nrate_bps = 100000000\nmtu = 1200\nbind = "127.0.0.1:2300{}"\npeers = ["127.0.0.1:2300{}"]\n'

air, duty = Air(5500, 0.025), f"duty_cycle = {DUTY}" if DUTY else ""
post, *sensors, truck = enrol("post", *["sensor"] * SENSORS, "truck")
cap = 10_000_000 if CONTROL else 131_072
post.start(f"storage_bytes = {cap}\n" + air.settings(Modem(air), more=duty) + WIRE.format(1, 2))
post.call("/v1/inbox?max=0")
truck.start(WIRE.format(2, 1))
for _ in range(400):
    truck.send(1, "reading", os.urandom(300))
time.sleep(5)
truck.process.kill()
for sensor in sensors:
    sensor.start(air.settings(Modem(air), more=duty))
if not until(lambda: len(post.status()["neighbours"]) >= SENSORS, 120):
    finish(2, "this proves nothing: the sensors did not meet the post")
time.sleep(20)
sent = {sensor: [] for sensor in sensors}


def measure(sensor):
    time.sleep(sensors.index(sensor) * 30 / SENSORS)
    while sensor.process.poll() is None:
        sent[sensor].append((sensor.send(1, "reading", os.urandom(20)), now()))
        time.sleep(30)


began, busy_s = now(), sum(air.seconds.values())
for sensor in sensors:
    background(measure, sensor)
time.sleep(180)
load = (sum(air.seconds.values()) - busy_s) / (now() - began)
exposed = {sensor: sensor.status()["on_one_disk"] for sensor in sensors}
victim = max(sensors, key=exposed.get)
victim.process.kill()
ages = {reading: now() - at for reading, at in sent[victim] if reading and now() - at > 60}
post.follow()
if until(lambda: all(reading in post.arrivals for reading in ages), 120):
    finish(0, f"all {len(ages)} readings that were over a minute old outlived their sensor")
lost = [round(age) for reading, age in ages.items() if reading not in post.arrivals]
if exposed[victim] < len(lost):
    finish(2, "this proves nothing: readings with a second copy are only late")
finish(
    1,
    f"readings of ages {lost} s burnt with their sensor; on_one_disk was {[*exposed.values()]}, the channel {load:.0%} busy",
)
