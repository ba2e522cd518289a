#!/usr/bin/env -S python3 -B
"""A post that is restored after a sensor's routine rotation never delivers that live sensor's messages.

The post is backed up while readings and an alert are unread, and its application reads the first. The sensor is out of
reach when its keys are rotated. The backup is restored, and the application returns with its position and a whole
record. When the sensor is back, the rest stay `in_doubt` for good: `doubt list` is empty, so nobody can settle them,
and the post wants no new seals. In the control, the old keys are not revoked.

Promise: A1, A5, B59, B60 (what is in doubt is "kept, listed"), G106, G107 ("Sealed anew, it is delivered").
Cause: node/src/decrees/warden.rs:67 drops the pieces but leaves their entries queued. inbox/desk/serve.rs:51 then casts
doubt on those entries, and the ledger says that they have arrived. The same follows a wipe and `doubt settle`.
"""

import shutil
import time

from kit import CONTROL, Node, Reader, enrol, finish, links, must, need, until

enrol("post", "sensor", "truck")
links((1, 3), (3, 2))
post, sensor, truck = (Node(number, [1, 2, 3]).start() for number in (1, 2, 3))
inbox, reports = Reader(post, paused=True), Reader(sensor, "reports")
post.call("/v1/inbox?wait_s=0.1")
ids = [sensor.send(1, f"smoke={count}") for count in range(10)]
need(until(lambda: post.status()["inbox_unread"] == 10, 60), "the readings did not arrive")
ids.append(sensor.send(1, "fire", "alert"))
need(until(lambda: post.status()["inbox_unread"] == 11, 60), "the alert did not arrive")
shutil.copytree(post.stop().data, "backup")
post.start().call("/v1/inbox?wait_s=1&max=0")
page = post.call("/v1/inbox?wait_s=10&max=1")[1]
inbox.items, inbox.position = need(page["entries"], "nothing was served"), page["next"]

links((1, 3))
must("rotate", "fleet", 2)
sensor.take_credentials()
post.publish("announce-2-1")
time.sleep(5)
if not CONTROL:
    post.publish("revoke-2-0")
time.sleep(5)

post.burn()
shutil.copytree("backup", post.data)
need(until(post.start().meets, 60), "the restored post did not meet the truck")
time.sleep(5)
inbox.paused = False
time.sleep(5)

links((1, 3), (3, 2))
probe = sensor.send(1, "the path works")
need(until(lambda: probe in inbox.ids(), 60), "the sensor has no path to the post")
if until(lambda: sorted(inbox.ids()) == sorted([*ids, probe]), 90):
    finish(0, "all 11 messages were delivered once")
missing = set(ids) - set(inbox.ids())
left = f"{post.status()['in_doubt']} are listed in doubt, and {len(post.quarantine())} are quarantined"
finish(1, f"{len(missing)} of a live sensor's messages never came; {left}; the alert is {reports.outcomes(ids[-1])}")
