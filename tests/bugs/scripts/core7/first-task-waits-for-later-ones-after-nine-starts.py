#!/usr/bin/env python3
"""A device's first task waits for later tasks that have expired, if their post has restarted over eight times since. None of them then runs.

Promises: B25 (passing an ended task needs no round trip), A5 and A10, B11 (if the post burns, the tasks never run).
Trigger: a sensor is out of reach. Its post is stopped and started 24 times, and in each start sends it a short-lived task and a
long-lived one. The short-lived ones expire. A truck then takes all that the post gives it to the sensor. No disk is lost.
Expected: the sensor runs the long-lived tasks in order at once, as it does after seven starts with the same tasks (CONTROL=1).
Got: they wait for a day, or for a further round trip to the post.
Cause: `note_listed` in crates/node/src/inbox/turns/listed.rs keeps only `first_names` of the starts that a listing task knew, which
is eight. So `listed_before` takes an older start for one that was unknown, and makes its task wait for the missing ones, though they
are later. A short-lived task has the end of the long-lived one after it, since `OpenTasks` merges their spans.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from kit import CONTROL, finish, fleet, need, nodes, until

wires, post, truck, sensor = fleet(["post", "truck", "sensor"], [(1, 2), (2, 3)])
for node in nodes:
    node.follow()
wires.join(1, 2)
live = []
for count in range(24):
    if count < 7 or not CONTROL:
        post.kill(signal.SIGTERM)
        post.start()
    brief = post.send(3, "task", lifetime_s=25)
    live.append(post.send(3, "task"))
need(until(lambda: post.outcomes(brief), 60), "the short-lived tasks did not end")
time.sleep(45)
need(post.call("/v1/status")["on_one_disk"] == 0, "the truck did not take second copies")
wires.cut(1, 2)
wires.join(2, 3)
if until(lambda: sensor.got(live[-1]), 90):
    finish(0, "all the live tasks ran")
states = [sensor.call(f"/v1/messages/{task}")["state"] for task in live]
need(set(states) <= {"arrived", "delivered"}, f"not all the live tasks came: {states}")
finish(1, f"all {len(live)} live tasks are at their device, and after 90 s {states.count('delivered')} have run")
