#!/usr/bin/env python3
"""A post of 0.3.0 has the receipt of a task. Its upgraded device loses its disk, and a truck brings a leftover copy of that
task. The post restarts and issues a new task, which must run. With CONTROL=1 the post is upgraded too; with CONTROL=old
both ends are of 0.3.0."""

from kit import *

post, device, truck = everyone = hosts("post", "sensor", "truck")
post.binary = NEW if CONTROL else OLD
device.binary = truck.binary = OLD if os.environ.get("CONTROL") == "old" else NEW
direct, loading, unloading = Link(post, device, up=False), Link(post, truck), Link(truck, device, up=False)
for host in everyone:
    host.start()
reports, inbox = Reader(post, "reports").follow(), Reader(device).follow()
first = post.send(device, "task", "first", lifetime_s=86400)
prove(until(lambda: truck.trace(first)["state"] != "unknown", 45) is not None, "the truck took no copy")
time.sleep(2)
loading.up, direct.up = False, True
prove(until(lambda: "delivered" in reports.about(first), 60) is not None, "no receipt")
time.sleep(3)
direct.up = False
post.restart()
device.kill()
device.lose_disk()
device.start()
unloading.up = True
prove(until(lambda: device.trace(first)["state"] == "in_doubt", 60) is not None, f"no doubt: {device.trace(first)}")
time.sleep(5)
direct.up = True
second = post.send(device, "task", "second", lifetime_s=3600)
took = until(lambda: "message" in inbox.about(second), 100)
if took is not None:
    finish(True, f"the new task ran after {took:.0f} s")
print("post:", post.trace(second), reports.about(first), post.status().get("blocking_tasks"))
print("device:", device.trace(second), device.trace(first))
try:
    post.post(f"/v1/messages/{first}/cancel")
except Refused as refusal:
    print("cancel:", refusal)
finish(False, "the new task has not run after 100 s")
