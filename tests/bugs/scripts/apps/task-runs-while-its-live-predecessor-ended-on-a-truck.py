#!/usr/bin/env python3
"""A task runs although the one before it is alive, unreported and undelivered; after a lost spool that one runs second.

Promises: a task is skipped only when its predecessor has been reported expired, and tasks run in issue order (brief).

Steps: with export.lifetime_s = 30, a truck collects task 1, and task 2 some 20 s later. Both live an hour. It reaches the
far site when its copy of task 1 is 33 s old. No fault so far. Then its spool is lost, and all links come up.
CONTROL=1 leaves export.lifetime_s at its default of a day. LOSE=0 keeps the spool.
"""

import os
import shutil
import time

from kit import CONTROL, finish, need, now, until
from trucks import chain

post, device, (site, truck, far), (near_link, far_link) = chain(1, "" if CONTROL else "export.lifetime_s = 30")
near_link.connect()
ids = [post.send(2, "task", "task-1-payload")]
need(until(lambda: truck.has_spooled("task-1-payload"), 20), "the truck took no task")
began = now()
time.sleep(20)
ids.append(post.send(2, "task", "task-2-payload"))
time.sleep(1)
near_link.cut()
near_link.connect()
until(lambda: truck.has_spooled("task-2-payload"), 3)
near_link.cut()
time.sleep(max(0, began + 33 - now()))
far_link.connect()
time.sleep(4)


def ran():
    return [int(body.split(b"-")[1]) for body in device.bodies()]


print(f"with no fault, the device has {ran()}; reports: {[post.outcomes(it) for it in ids]}")
if os.environ.get("LOSE") != "0":
    truck.kill()
    shutil.rmtree("truck1/spool")
    os.mkdir("truck1/spool")
    truck.start()
near_link.connect()
until(lambda: {1, 2} <= set(ran()), 95)
time.sleep(2)
need(ran(), "nothing arrived")
finish(int(ran() != [1, 2]), f"the device got {ran()}; reports: {[post.outcomes(it) for it in ids]}")
