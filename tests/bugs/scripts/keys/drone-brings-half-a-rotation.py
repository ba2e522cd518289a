#!/usr/bin/env -S python3 -B
"""After a rotation by the manual, a post refuses tasks for the live sensor as `revoked_node`, for good.

A crew rotates a remote sensor's keys, and publishes the announcement and then the revocation there. A drone with a
store of 256 kB hears both, is restarted, and lands at the post. It has kept only the revocation, since 40 earlier
announcements fill its share for decrees. In the control, the drone is not restarted.

Promise: G103, G106, C23 (the refusal has `retry: false`, though the same request succeeds after the next flight).
Cause: node/src/decrees/storage.rs:120 stores a recent revocation beyond the share, but not the announcement that goes
with it. keyring/src/lib.rs:150 then calls the node revoked, though the revocation's list says that it was rotated.
"""

import time

from kit import CONTROL, Node, enrol, finish, links, must, need, until

enrol("post", "drone", "sensor")
links((1, 2))
post, sensor = Node(1, [2]).start(), Node(3, [2]).start()
drone = Node(2, [1, 3], top="storage_bytes = 262144").start()
enrol("post", "drone", *["sensor"] * 41)
post.publish(*[f"announce-{number}-0" for number in range(4, 44)])
need(until(lambda: drone.meets() == [1], 60), "the drone did not meet the post")
time.sleep(8)

links((2, 3))
must("rotate", "fleet", 3)
sensor.take_credentials()
need(until(lambda: sensor.meets() == [2], 60), "the drone did not meet the sensor")
for decree in ("announce-3-1", "revoke-3-0"):
    sensor.publish(decree)
    time.sleep(8)
links()
if not CONTROL:
    drone.stop().start()

links((1, 2))
need(until(lambda: 1 in drone.meets(), 60), "the drone did not meet the post again")
time.sleep(20)
code, reply = post.submit(3, "raise sample rate", "task")
if code == 200 or reply.get("retry"):
    finish(0, f"the post does not take the rotated sensor for revoked: {reply}")
need(reply["cause"] == "revoked_node", f"another refusal: {reply}")
finish(1, f"the post refuses a task for the live sensor: {reply}")
