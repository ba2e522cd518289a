#!/usr/bin/env python3
"""A task overtakes one that is damaged on a truck, if it was offered once to a next gateway that has lost its spool.

Promise: tasks from one issuer run on a device in issue order (brief; gateway.md: Tasks; D113).

Steps: a truck collects two tasks and hands both to a second truck, which then loses its spool. One byte of the first task
is damaged on the first truck. The trucks meet again, with the far site in reach, and then all links come up.
CONTROL=1 leaves the damage out. CONTROL=1 LOSE=0 leaves the loss out instead.
"""

import os
import shutil
import time

from kit import CONTROL, finish, need, until
from trucks import chain

LOSE = os.environ.get("LOSE") != "0"
post, device, (site, first, second, far), (near_link, middle_link, far_link) = chain(2)
ids = [post.send(2, "task", f"task-{n}-payload") for n in (1, 2)]
need(until(lambda: site.has_spooled("task-2-payload"), 30), "the site's gateway did not get the tasks")
for link, truck in (near_link, first), (middle_link, second):
    link.connect()
    need(until(lambda truck=truck: truck.has_spooled("task-1-payload"), 10), "a truck took no task")
    time.sleep(3)
    link.cut()
if LOSE:
    second.kill()
    shutil.rmtree("truck2/spool")
    os.mkdir("truck2/spool")
    second.start()
if not (CONTROL and LOSE):
    first.damage("task-1-payload")
far_link.connect()
middle_link.connect()
time.sleep(4)
near_link.connect()


def ran():
    return [int(body.split(b"-")[1]) for body in device.bodies()]


need(until(lambda: {1, 2} <= set(ran()), 90), f"only {ran()} arrived")
time.sleep(2)
finish(int(ran() != [1, 2]), f"the device got {ran()}; reports: {[post.outcomes(it) for it in ids]}")
