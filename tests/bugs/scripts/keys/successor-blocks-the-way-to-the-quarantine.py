#!/usr/bin/env -S python3 -B
"""A lost sensor's backlog never reaches the quarantine if the way there leads through its successor.

Post 1, sensor 2 and sensor 3 stand in a row. Sensor 2 is cut off from the post, mirrors its backlog on 3, and is lost.
The operator revokes it and puts a successor in its place, as security.md says. The mirror then has a path to the post,
but the readings and the alert reach neither the inbox nor the quarantine. In the control, the mirror hears the post.

Promise: A1, B15, G107. security.md: "Look there once node 7's mirrors have had a path to the destination."
Cause: node/src/relay/receive.rs:328 has the successor refuse as invalid all that its revoked keys sealed, though other
relays carry such pieces. The mirror rests them (relay/dispute.rs:65), and then tries the same way until they expire.
"""

import time

from kit import CONTROL, Node, Reader, enrol, finish, links, must, need, until

enrol("post", "sensor", "sensor")
links((2, 3))
post, sensor, mirror = (Node(number, [1, 2, 3]).start() for number in (1, 2, 3))
inbox = Reader(post)
ids = [sensor.send(1, f"smoke={count}") for count in range(10)] + [sensor.send("any_post", "fire", "alert")]
need(until(lambda: mirror.owed() == {"alert": 1, "reading": 10}, 60), "the mirror has no copies")

sensor.burn()
must("revoke", "fleet", 2)
post.publish("revoke-2-0")
must("enrol", "fleet", "--replace", 2)
post.publish("announce-2-1")
successor = Node(2, [1, 3]).start()
links((1, 2), (1, 3) if CONTROL else (2, 3))
need(until(lambda: 1 in successor.meets(), 60), "the successor did not meet the post")
time.sleep(5)
probe = mirror.send(1, "the path works")
need(until(lambda: probe in inbox.ids(), 60), "the mirror has no path to the post")


def missing():
    return set(ids) - {one["id"] for one in post.quarantine()}


if until(lambda: not missing(), 95):
    finish(0, "all 11 of the revoked sensor's messages are in the quarantine")
print(mirror.ask("trace", min(missing())))
finish(1, f"{len(missing())} of the revoked sensor's 11 messages are not in the quarantine after 100 s with a path")
