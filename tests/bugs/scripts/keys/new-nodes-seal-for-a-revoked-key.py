#!/usr/bin/env python3
"""A sensor and a drone are enrolled after their post's rotation is over. What the drone brings must be delivered.

CONTROL=1 leaves out the rotation. JOINT=1 rotates the joint key instead, and sends to any post.

Cause: with neither decree, Keyring::choose_key takes the oldest key in the credentials.
"""

from kit import *

to, number = ("any_post", 0) if os.environ.get("JOINT") else (1, 1)
enrol("post")
links((2, 3))
post = Node(1, [3]).start()
inbox = Reader(post)
if not CONTROL:
    must("rotate", "fleet", to)
    post.take_credentials().publish(f"announce-{number}-1", f"revoke-{number}-0")
enrol("post", "sensor", "drone")
post.publish("announce-2-0", "announce-3-0")
sensor, drone = Node(2, [3]).start(), Node(3, [1, 2]).start()
need(until(sensor.meets, 60), "the sensor did not meet the drone")
sensor.send(to, "smoke", kind="alert")
need(until(lambda: drone.owed().get("alert"), 60), "the drone took nothing")
links((1, 3))
need(until(lambda: inbox.ids() or post.quarantine(), 90), "the drone brought nothing")
finish(int(not inbox.ids()), f"the alert is in the {'inbox' if inbox.ids() else 'quarantine'}")
