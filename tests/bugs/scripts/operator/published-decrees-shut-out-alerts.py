#!/usr/bin/env python3
"""A sensor with 128 KiB has a steady link to its post. 400 announcements are published at the sensor, and the post gets them.
The sensor must then still take and deliver a reading, an alert and a task. CONTROL=1 publishes them at the post."""

from ops import *

COUNT = int(os.environ.get("COUNT", 400))
enrol("post", "sensor")
post, sensor = Node(1, [2]).start(), Node(2, [1], top="storage_bytes = 131072").start()
inbox, ran = Reader(post), Reader(sensor)
need(until(lambda: post.neighbours() == [2], 30), "no meeting")
enrol("post", *["sensor"] * (COUNT + 1))
done = (post if CONTROL else sensor).ask("publish", *[f"fleet/decrees/announce-{n}-0" for n in range(3, COUNT + 3)])
print("publish:", done.returncode, done.stderr[-200:])
until(lambda: post.log().count("obeying a decree") == sensor.log().count("obeying a decree"), 40)
time.sleep(20)
if os.environ.get("RESTART"):
    sensor.restart()
    time.sleep(20)
replies = [sensor.submit(1, "x", kind) for kind in ("reading", "alert")] + [post.submit(2, "x", "task")]
until(lambda: len(inbox.ids()) == 2 and ran.ids(), 35)
print(sensor.ask("status").stdout)
finish(
    len(inbox.ids()) == 2 and len(ran.ids()) == 1,
    f"{replies}; the post got {len(inbox.ids())} of 2, and the sensor {len(ran.ids())} of 1",
)
