#!/usr/bin/env -S python3 -B
"""A drone deletes the last copies of a rotated sensor's messages, at a post that has yet to hear of it.

A crew gives a sensor on an island its new credentials (step 1 of a rotation), and drives back to publish the
announcement (step 2). Meanwhile a drone takes custody of the sensor's messages, the sensor burns, and the drone lands
15 s before the crew. Nothing is delivered or quarantined. In the control, the announcement is published first.

Promise: A1, A11, B5, G103 ("Order and repeats do not matter"), G106.
Cause: node/src/inbox/admit.rs:40 calls the seals invalid, and relay/dispute.rs:63 then has the drone discard what it
owes. That line is also behind keys/drone-deletes-a-new-sensors-backlog. But here the post KNOWS the source, under older
keys, and a first seal names no generation (keyring/src/bodies.rs:57), so a fix for unknown sources alone misses this.
"""

import time

from kit import CONTROL, Node, Reader, enrol, finish, links, must, need, until

enrol("post", "drone", "sensor")
links((1, 2))
post, drone, sensor = (Node(number, [1, 2, 3]).start() for number in (1, 2, 3))
inbox = Reader(post)
need(until(lambda: drone.meets() == [1], 60), "the drone did not meet the post")
must("rotate", "fleet", 3)
sensor.take_credentials()
if CONTROL:
    post.publish("announce-3-1")
ids = [sensor.send("any_post", f"smoke={count}") for count in range(10)] + [sensor.send(1, "fire", "alert")]
time.sleep(10)

links((2, 3))
need(until(lambda: drone.owed().get("reading") == 10 and drone.owed().get("alert"), 90), "the drone took too little")
links()
sensor.burn()
need(until(lambda: not drone.meets(), 60), "the drone did not leave")

links((1, 2))
need(until(lambda: drone.meets() == [1], 60), "the drone did not meet the post again")
time.sleep(15)
post.publish("announce-3-1")
if until(lambda: set(ids) <= set(inbox.ids()), 90):
    finish(0, "all 11 messages that the drone had in custody were delivered")
left = f"the drone owes {drone.owed()}, and the quarantine has {len(post.quarantine())}"
finish(1, f"{len(set(ids) - set(inbox.ids()))} of 11 messages in the drone's custody never came; {left}")
