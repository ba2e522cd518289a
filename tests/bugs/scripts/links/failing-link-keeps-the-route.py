"""A post reaches a device over two hops, and over three that stay sound. The short path's last link
comes to pass only datagrams of up to 80 bytes. All tasks must have arrived 95 s later.

With CONTROL=1 that link is cut outright.
"""

import time

from air import CONTROL, Air, enrol, finish, launch, unsure, until

nodes = enrol({1: "post", 2: "sensor", 3: "sensor", 4: "sensor", 5: "sensor"})
air, post, device = Air(), nodes[1], nodes[3]
for link in (1, 2), (2, 3), (1, 4), (4, 5), (5, 3):
    air.join(*link)
launch(nodes, air)
post.listen()
device.listen()
time.sleep(15)
first = post.submit(3, "task")
if until(lambda: first in device.got, 30) is None:
    unsure("no task came while all was well")
air.join(2, 3, lambda datagram: [0.002] * (len(datagram) <= 80 and not CONTROL))
tasks = []
for _ in range(60):
    tasks.append(post.submit(3, "task"))
    time.sleep(1)
until(lambda: all(task in device.got for task in tasks), 35)
late = sum(task not in device.got for task in tasks)
finish(not late, f"{late} of {len(tasks)} tasks had not come 95 s after the failure")
