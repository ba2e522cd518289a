#!/usr/bin/env python3
"""A device's folder is copied, a task is served, and the copy is restored. The task must not be reported `expired`.

The application keeps a position and no record. The control restarts the device with no restore.
With HOW=rsync the device is stopped in good order, and the restore leaves alone the files that have not changed.
"""

import filecmp

from kit import *

IN_PLACE = os.environ.get("HOW") == "rsync"

wires, post, device = fleet(["post", "sensor"], [(1, 2)])
post.follow("reports")
wires.join(1, 2)
assert until(lambda: device.meets() == [1], 60), "the two did not meet"
position = device.call("/v1/inbox")["next"]
device.process.send_signal(signal.SIGSTOP)
os.waitid(os.P_PID, device.process.pid, os.WSTOPPED)
shutil.copytree(device.data, f"{FOLDER}/copy")
device.process.send_signal(signal.SIGCONT)
task = post.send(2, "task", b"drop the load", 20)["id"]
page = device.call(f"/v1/inbox?wait_s=15&from={position}")
if not page["entries"]:
    position = page["next"]
    page = device.call(f"/v1/inbox?wait_s=15&from={position}")
assert [entry["kind"] for entry in page["entries"]] == ["message"], "the task was not served"
device.kill(signal.SIGTERM if IN_PLACE else signal.SIGKILL)
if IN_PLACE and not CONTROL:
    for name in set(os.listdir(device.data)) - set(os.listdir(f"{FOLDER}/copy")):
        os.remove(f"{device.data}/{name}")
    _, changed, gone = filecmp.cmpfiles(f"{FOLDER}/copy", device.data, os.listdir(f"{FOLDER}/copy"), shallow=False)
    for name in changed + gone:
        shutil.copy2(f"{FOLDER}/copy/{name}", device.data)
elif not CONTROL:
    shutil.rmtree(device.data)
    shutil.copytree(f"{FOLDER}/copy", device.data)
assert until(lambda: post.outcomes(task), 60), "the task was not overdue"
device.positions["inbox"] = position
device.start().follow("inbox")
assert until(lambda: post.outcomes(task)[1:], 90), "no outcome came"
finish(int("expired" in post.outcomes(task)), f"a task that was served has the reports {post.outcomes(task)}")
