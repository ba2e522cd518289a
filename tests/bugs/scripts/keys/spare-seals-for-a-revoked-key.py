#!/usr/bin/env python3
"""A sensor is switched off while its post is rotated, and is given fresh credentials before it goes out again. What a new
drone brings from it must be delivered.

CONTROL=1 leaves out the rotation.

Cause: on a disk that had run before, new credentials did not move a source on from its post's first key.
"""

from kit import *

enrol("post", "sensor")
links((2, 3))
post, sensor = Node(1, [3]).start(), Node(2, [3]).start().stop()
inbox = Reader(post)
if not CONTROL:
    must("rotate", "fleet", 1)
    post.take_credentials().publish("announce-1-1", "revoke-1-0")
    shutil.move("fleet/nodes/2/credentials", f"{sensor.folder}/credentials")
enrol("post", "sensor", "drone")
post.publish("announce-3-0")
drone = Node(3, [1, 2]).start()
need(until(sensor.start().meets, 60), "the sensor did not meet the drone")
sensor.send(1, "smoke", kind="alert")
need(until(lambda: drone.owed().get("alert"), 60), "the drone took nothing")
links((1, 3))
need(until(lambda: inbox.ids() or post.quarantine(), 90), "the drone brought nothing")
finish(int(not inbox.ids()), f"the alert is in the {'inbox' if inbox.ids() else 'quarantine'}")
