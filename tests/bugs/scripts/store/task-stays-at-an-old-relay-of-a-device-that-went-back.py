#!/usr/bin/env python3
"""A device tries this release and goes back to 0.4.0, behind a relay of 0.4.0. Its next task must run.

$PREVIOUS is a build of 38d7da7. The control upgrades the relay.
"""

from kit import *

OLD = os.environ["PREVIOUS"]
LINKS = [(1, 2), (2, 3)]
wires, post, relay, device = fleet(["post", "sensor", "sensor"], LINKS, founder=OLD, start=False)
relay.binary, device.binary = BINARY if CONTROL else OLD, OLD
post.start().follow(), relay.start(), device.start().stop()
backup = shutil.copytree(device.data, f"{device.data}.backup")
for link in LINKS:
    wires.join(*link)

device.binary = BINARY
device.start().follow("reports")
for _ in range(3):
    reading = device.send(1, "reading", b"wind=12", receipt=True)["id"]
    assert until(lambda reading=reading: "delivered" in device.outcomes(reading), 60), "a reading had no receipt"
device.following.clear(), time.sleep(3), device.stop()
shutil.rmtree(device.data), shutil.copytree(backup, device.data)
device.binary = OLD
device.start().follow()
time.sleep(20)

task = post.send(3, "task", b"turn north")["id"]
has_run = until(lambda: device.got(task), 120)
finish(int(not has_run), "the task ran" if has_run else "the task has not run after two minutes of a live path")
