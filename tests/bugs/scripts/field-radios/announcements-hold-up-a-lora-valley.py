#!/usr/bin/env python3
"""Announcing 50 new sensors, wherever they stand, makes a LoRa valley's readings late for many minutes. No fault.

Promise: B10 (a second copy within 30 s), B28 and B31 (fresh readings within 30 s, behind only tasks and reports). operating.md,
    "Adding nodes", gives no warning, and `decrees/exchange.rs` says that decrees go behind messages and take about a fifth.
Trigger: a post and 24 sensors at 5.5 kbit/s have met. Each sensor sends 30 bytes every 30 s, which the channel carries
    with ease. The operator enrols 50 more sensors and publishes their announcements at the post. CONTROL=1 enrols them and publishes nothing.
Expected: the readings are as prompt as before, and the announcements use what is left.
Got: many readings are accepted and then take over 30 s to reach the post, which is their second disk. Tasks and alerts stay prompt.
Cause: crates/node/src/decrees/exchange.rs sends each decree to each neighbour by itself, and its share (`BYTES_BETWEEN_DECREES`) counts
    only the same sender's other records on the same link. A post has no readings for a sensor, so its decrees take the channel's
    turns without limit, 1,200 times here, although a sensor has no use for another sensor's announcement.
"""

from kit import *

SENSORS, NEWCOMERS = 24, range(101, 151)
air = Air(5470, 0.03)
post, *sensors = enrol("post", *["sensor"] * SENSORS)
for node in post, *sensors:
    node.start(air.settings(Modem(air), more="jitter_ms = 20")).follow()
if not until(lambda: len(post.status()["neighbours"]) == SENSORS, 300):
    finish(2, "the valley did not start")
time.sleep(60)

with open(f"{FOLDER}/more.csv", "w") as file:
    file.write("node,role\n" + "".join(f"{number},sensor\n" for number in NEWCOMERS))
subprocess.run([BINARY, "enrol", f"{FOLDER}/fleet", "--list", f"{FOLDER}/more.csv"], check=True, capture_output=True)
if not CONTROL:
    post.run("publish", *[f"{FOLDER}/fleet/decrees/announce-{number}-0" for number in NEWCOMERS]).check_returncode()

readings = Traffic()
for sensor in sensors * 6:
    readings.send(sensor, post)
    time.sleep(30 / SENSORS)
until(readings.has_arrived, 30)
finish(int(readings.late() > len(readings.sent) / 10), str(readings))
