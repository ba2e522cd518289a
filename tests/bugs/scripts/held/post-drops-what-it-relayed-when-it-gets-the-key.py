#!/usr/bin/env python3
"""Post 1 lacks the joint key, and takes sensor 3's readings for any post just as its way to post 2 ends. It is their second disk,
and the sensor burns. Unread messages then fill its store, and it gets the key. It must deliver them all (A1, B6).

CONTROL=1 leaves the store empty.
"""

from kit import *

wires, one, two, sensor, other = fleet(
    ["post", "post", "sensor", "sensor"], links := [(1, 2), (1, 3), (1, 4)], settings={1: "storage_bytes = 600000"}
)
for link in links:
    wires.join(*link)
shutil.copy(f"{one.folder}/credentials", f"{FOLDER}/old")
tool("rotate", f"{FOLDER}/fleet", "any_post")
two.kill(), two.start(), two.follow()
two.command("publish", f"{FOLDER}/fleet/decrees/announce-0-1").check_returncode()
time.sleep(35)
wires.cut(1, 2)
sent = [sensor.send("any_post", "reading", 900) for _ in range(20)]
time.sleep(25)
sensor.kill()
for _ in range(0 if CONTROL else 600):
    other.send(1, "reading", 900)
# Alerts may take the last of the room, and each start allows a burst of them.
for count in range(0 if CONTROL else 400):
    if count % 20 == 0:
        other.kill(signal.SIGTERM), other.start(), time.sleep(0.5)
    other.call("/v1/messages", {"to": 1, "class": "alert", "lifetime_s": 3600, "base64": b64(os.urandom(500))})
time.sleep(10)
one.kill(signal.SIGTERM), one.start()
time.sleep(35)
one.follow()
until(lambda: all(map(one.got, sent)), 70)
missing = [message for message in sent if not one.got(message)]
finish(int(bool(missing)), f"{len(missing)} of {len(sent)} readings are missing")
