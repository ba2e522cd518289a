#!/usr/bin/env -S python3 -B
"""A device that is restored after its post's routine rotation passes four live tasks, and runs a later one.

The device is backed up with five unread tasks, and runs the first. The post is rotated while it is out of reach, and a
truck has the decrees. The backup is restored, and the application returns with its position and a whole record.
Task 6 then runs at once. Tasks 2 to 5, with an hour left and no cancellation, never run, and are reported `in_doubt`.
In the control, the old keys are not revoked.

Promise: A1, A4, B23, B59 (with a record, "tasks go on in order"), B62 (later tasks wait behind a doubt), B104, G106.
Cause: node/src/decrees/warden.rs:67 drops the pieces but leaves their entries queued. inbox/desk/serve.rs:51 then casts
doubt on those entries, and inbox/clerk/progress.rs:56 takes a doubt that has no body for one that is over.
"""

import shutil
import time

from kit import CONTROL, Node, Reader, enrol, finish, links, must, need, until

enrol("post", "truck", "sensor")
links((1, 2), (2, 3))
post, truck, device = (Node(number, [1, 2, 3]).start() for number in (1, 2, 3))
inbox, reports = Reader(device, paused=True), Reader(post, "reports")
device.call("/v1/inbox?wait_s=0.1")
ids = [post.send(3, f"photograph sector {count}", "task") for count in range(5)]
need(until(lambda: device.status()["inbox_unread"] == 5, 60), "the tasks did not arrive")
shutil.copytree(device.stop().data, "backup")
device.start().call("/v1/inbox?wait_s=1&max=0")
position = device.call("/v1/inbox?wait_s=10&max=1")[1]["next"]  # An empty page comes before tasks.
page = device.call(f"/v1/inbox?wait_s=10&max=1&from={position}")[1]
inbox.items, inbox.position = need(page["entries"], "nothing was served"), page["next"]

links((2, 3))
must("rotate", "fleet", 1)
post.take_credentials()
for node in (post, truck):
    node.publish("announce-1-1", *([] if CONTROL else ["revoke-1-0"]))
time.sleep(5)

device.burn()
shutil.copytree("backup", device.data)
need(until(device.start().meets, 60), "the restored device did not meet the truck")
time.sleep(5)
inbox.paused = False
time.sleep(5)

links((1, 2), (2, 3))
ids.append(post.send(3, "return to base", "task"))
need(until(lambda: truck.meets() == [1, 3], 60), "there is no path to the device")
until(lambda: ids[-1] in inbox.ids(), 90)
if inbox.ids() == ids:
    finish(0, "all six tasks ran once, in order")
time.sleep(10)
outcomes = [reports.outcomes(name) for name in ids if name not in inbox.ids()]
ran = [ids.index(name) + 1 for name in inbox.ids()]
finish(1, f"of six live tasks only {ran} ran, and the others' reports are {outcomes}")
