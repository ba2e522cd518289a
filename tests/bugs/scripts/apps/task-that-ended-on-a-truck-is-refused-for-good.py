#!/usr/bin/env python3
"""A live task whose copy has outlasted `export.lifetime_s` on a truck is refused for good, and blocks all later ones.

Promises: an export waits for its peer as long as its message lives (D110), and what is queued along a path that has been
whole for 60 s is delivered within 30 s (brief). No fault is injected.

Steps: with export.lifetime_s = 15, a truck collects two tasks that live an hour, and meets nobody for 20 s. Then all
links are up for good, and the post sends a third task. CONTROL=1 leaves export.lifetime_s at its default of a day.
"""

import time

from kit import CONTROL, finish, need, until
from trucks import chain

post, device, (site, truck, far), (near_link, far_link) = chain(1, "" if CONTROL else "export.lifetime_s = 15")
ids = [post.send(2, "task", f"task-{n}-payload") for n in (1, 2)]
need(until(lambda: site.has_spooled("task-2-payload"), 30), "the site's gateway did not get the tasks")
near_link.connect()
need(until(lambda: truck.has_spooled("task-1-payload"), 10), "the truck took no task")
time.sleep(2)
near_link.cut()
time.sleep(20)
far_link.connect()
near_link.connect()
ids.append(post.send(2, "task", "task-3-payload"))
post.send(2, "reading", "reading")


def ran():
    return [int(body.split(b"-")[1]) for body in device.bodies() if body.startswith(b"task")]


until(lambda: len(ran()) >= 3, 100)
need(b"reading" in device.bodies() or until(lambda: b"reading" in device.bodies(), 10), "the path was not whole")
print(*[line for line in truck.log().splitlines() if "refused" in line][-1:])
finish(int(ran() != [1, 2, 3]), f"the device got {ran()}; reports: {[post.outcomes(it) for it in ids]}")
