#!/usr/bin/env python3
"""A task overtakes one that is damaged on a truck, if a task between the two has expired there.

Promise: tasks from one issuer run on a device in issue order (brief; gateway.md: Tasks; D113).

Steps: a truck's gateway collects three tasks, of which the second lives for 20 s. On the road one byte of the first is
damaged in its spool, and the second ends. The truck meets the far site, and then both sites.
CONTROL=1 gives the second task an hour, and still damages the first. CONTROL=1 DAMAGE=0 keeps the expiry instead.
"""

import os
import time

from kit import CONTROL, finish, need, now, until
from trucks import chain

DAMAGE = os.environ.get("DAMAGE") != "0"
post, device, (site, truck, far), (near_link, far_link) = chain()
near_link.connect()
began, short_s = now(), 3600 if CONTROL and DAMAGE else 20
ids = [post.send(2, "task", f"task-{n}-payload", life) for n, life in [(1, 3600), (2, short_s), (3, 3600)]]
until(lambda: truck.has_spooled("task-3-payload"), 16)
time.sleep(1)
near_link.cut()
need(not DAMAGE or truck.damage("task-1-payload"), "the truck did not take the first task")
time.sleep(max(0, began + 23 - now()))
far_link.connect()
time.sleep(5)
near_link.connect()


def ran():
    return [int(body.split(b"-")[1]) for body in device.bodies()]


need(until(lambda: {1, 3} <= set(ran()), 90), f"only {ran()} arrived")
time.sleep(2)
finish(int(ran() != sorted(set(ran()))), f"the device got {ran()}; reports: {[post.outcomes(it) for it in ids]}")
