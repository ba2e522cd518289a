#!/usr/bin/env python3
"""The operator runs `rotate` for a post and a sensor at one sitting, and takes the new credentials to the sensor first.
No decree of the post is published, so its old keys are in force, and messages must go on (A5, G106).
CONTROL=1 rotates only the node that gets its credentials.

Cause: Fleet::register puts every generation in members.csv into new credentials, and a source seals for the newest key
of its post that it knows, although that key is neither installed nor announced.
"""

from order_kit import *

enrol("post", "truck", "sensor")
post, truck, sensor = Node(1, [2]).start(), Node(2, [1, 3]).start(), Node(3, [2]).start()
at_post, reports, at_sensor = Reader(post), Reader(post, "reports"), Reader(sensor)
first, other = sensor, post
warm = post.send(3, "warm", "task"), sensor.send(1, "warm")
need(until(lambda: warm[0] in at_sensor.ids() and warm[1] in at_post.ids(), 40), "the mesh did not start")
if not CONTROL:
    must("rotate", "fleet", other.number)
must("rotate", "fleet", first.number)
first.take_credentials(), first.publish(f"announce-{first.number}-1")
time.sleep(10)
sent = {
    "task": post.send(3, "climb", "task", 100),
    "reading": sensor.send(1, "smoke=41"),
    "alert": sensor.send(1, "fire", "alert"),
}
missing = lambda: [kind for kind, id in sent.items() if id not in at_post.ids() + at_sensor.ids()]
if until(lambda: not missing(), 110):
    finish(0, "all arrived")
for node in post, sensor:
    say(node.ask("status"), node.ask("trace", sent[missing()[0]]))
finish(
    1, f"not delivered in 110 s on a connected path: {missing()}; the task's reports: {reports.outcomes(sent['task'])}"
)
