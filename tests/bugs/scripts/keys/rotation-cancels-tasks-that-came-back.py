#!/usr/bin/env -S python3 -B
"""The last step of a routine rotation cancels a post's live tasks, if it lost its disk during the rotation.

Five tasks wait for a device that is out of reach. The post gets its new credentials, and they are announced. Its disk
is then lost, and the truck gives the tasks back, under a key that is still in force. Publishing the revocation cancels
them all, with most of their hour left. In the control, the disk is lost before the rotation begins, and all five run.

Promise: A1, B11, B104, G106 (a rotated node "seals its waiting messages again"). No key has leaked, and security.md
exempts what neighbours gave back only if the revocation is published at the node before its restart.
Cause: node/src/decrees/rotation.rs:31 seals returned pieces again only at the first start with new keys.
decrees/warden.rs:60 cancels the rest. A captured post's successor differs: its credentials have the revocation.
"""

import time
from pathlib import Path

from kit import CONTROL, Node, Reader, enrol, finish, links, must, need, until

enrol("post", "truck", "sensor")
links((1, 2))
post, truck, device = (Node(number, [1, 2, 3]).start() for number in (1, 2, 3))
Reader(post)
inbox, reports = Reader(device), Reader(post, "reports")
ids = [post.send(3, f"photograph sector {count}", "task") for count in range(5)]
need(until(lambda: truck.owed().get("task") == 5 and not post.status()["on_one_disk"], 60), "no second copies")
time.sleep(12)


def lose_disk():
    post.burn()
    Path(post.data).mkdir()
    Path(post.data, "lost").touch()
    post.start()
    need(until(lambda: post.owed().get("task") == 5, 60), "the tasks did not come back")


if CONTROL:
    lose_disk()
must("rotate", "fleet", 1)
post.take_credentials()
post.publish("announce-1-1")
time.sleep(15)
if not CONTROL:
    lose_disk()
post.publish("revoke-1-0")
time.sleep(5)

links((1, 2), (2, 3))
need(until(lambda: device.meets() == [2], 60), "the device did not meet the truck")
if until(lambda: inbox.ids() == ids, 45):
    finish(0, "all five tasks ran, in order")
outcomes = [reports.outcomes(name) for name in ids]
need(not post.owed().get("task"), "the tasks are only slow")
finish(1, f"{len(inbox.ids())} of 5 live tasks ran, the post holds none, and its reports are {outcomes}")
