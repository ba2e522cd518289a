#!/usr/bin/env -S python3 -B
"""A device's data folder is backed up, a task is served, and the machine dies. The backup is restored into an empty folder on a
new machine. The application keeps its position, and no record. The task must not be reported `expired` (CHANGELOG 0.6.0).

HOW=path restores the node's whole folder under another path. The control restores the whole folder under the same path.
"""

from kit import *

HOW = "same" if CONTROL else os.environ.get("HOW", "machine")
enrol("post", "sensor")
links((1, 2))
post, device = Node(1, [2]).start(), Node(2, [1]).start()
reports = Reader(post, "reports")
need(until(lambda: device.meets() == [1], 30), "the two did not meet")
position = device.call("/v1/inbox")[1]["next"]
device.process.send_signal(signal.SIGSTOP)
time.sleep(0.2)
subprocess.run(f"tar cf backup.tar --hard-dereference --exclude=api.sock -C {device.folder} .".split(), check=True)
device.process.send_signal(signal.SIGCONT)
time.sleep(3)
task = post.send(2, "drop the load", "task", 15)
page = device.call(f"/v1/inbox?wait_s=10&from={position}")[1]
if not page["entries"]:
    position = page["next"]
    page = device.call(f"/v1/inbox?wait_s=10&from={position}")[1]
need([entry["kind"] for entry in page["entries"]] == ["message"], "the task was not served")
device.stop(signal.SIGKILL)
shutil.rmtree(device.folder)
if HOW == "path":
    device.folder = "elsewhere"
    device.socket, device.settings, device.data = (f"elsewhere/{name}" for name in ("api.sock", "node.toml", "data"))
os.mkdir(device.folder)
parts = ["./data", "./credentials", "./node.toml"] if HOW == "machine" else []
subprocess.run(["tar", "xf", "backup.tar", "-C", device.folder, *parts], check=True)
need(until(lambda: reports.outcomes(task), 40), "the task was not overdue")
device.start()
while now() < 90 and not reports.outcomes(task)[1:]:
    position = device.call(f"/v1/inbox?wait_s=1&from={position}")[1].get("next", position)
need(reports.outcomes(task)[1:], "no outcome came")
finish(int("expired" in reports.outcomes(task)), f"a task that was served has the reports {reports.outcomes(task)}")
