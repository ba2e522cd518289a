#!/usr/bin/env python3
"""A truck brings a task to a device and takes its receipt. The device loses its disk, meets the post, and puts the task in doubt.
Then the truck reaches the post, which must hear `delivered`. With CONTROL=1 the truck reaches the post before the device does."""

from kit import *

post, device, truck = everyone = hosts("post", "sensor", "truck")
direct, loading, unloading = Link(post, device, up=False), Link(post, truck), Link(truck, device, up=False)
for host in everyone:
    host.start()
reports, inbox = Reader(post, "reports").follow(), Reader(device).follow()
task = post.send(device, "task", "first", lifetime_s=86400)
prove(until(lambda: truck.trace(task)["state"] != "unknown", 45) is not None, "the truck took no copy")
time.sleep(2)
loading.up, unloading.up = False, True
prove(until(lambda: inbox.about(task), 60) is not None, "the task did not run")
prove(until(lambda: truck.trace(task)["state"] in ("unknown", "delivered"), 10) is not None, "the truck has no receipt")
time.sleep(3)
unloading.up = False
device.kill()
device.lose_disk()
device.start()
if not CONTROL:
    direct.up = True
    prove(until(lambda: "in_doubt" in reports.about(task), 60) is not None, "no doubt")
time.sleep(15)
loading.up = True
took = until(lambda: "delivered" in reports.about(task), 100)
finish(
    took is not None,
    f"took {took}; met the truck: {post.has_met(truck)}; the issuer heard {reports.about(task)}; {post.trace(task)}",
)
