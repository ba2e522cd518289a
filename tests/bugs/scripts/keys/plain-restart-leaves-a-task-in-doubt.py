#!/usr/bin/env -S python3 -B
"""A task that was never served, at a device whose application keeps a position and no record, must end `expired`.
The device is stopped in good order and started again; nothing is restored.
HOW=ro: its settings and credentials are on a read-only mount (a container's, or a read-only root), and its data folder is not.
HOW=move: the data folder is renamed with `mv`, and `data` is set. HOW=settings: the whole node folder is renamed. CONTROL=1: none.
"""

from kit import *

HOW = "none" if CONTROL else os.environ.get("HOW", "ro")
enrol("post", "sensor")
links((1, 2))
post, device = Node(1, [2]).start(), Node(2, [1])
os.rename(device.data, "card")
device.data, device.socket = f"{FOLDER}/card", f"{FOLDER}/api.sock"
device.top = f'data = "{device.data}"\n[api]\nsocket = "{device.socket}"\n'
if HOW == "ro":
    os.mkdir("etc")
    subprocess.run(["mount", "--bind", device.folder, "etc"], check=True)
    subprocess.run(["mount", "-o", "remount,bind,ro", "etc"], check=True)
    popen = subprocess.Popen
    subprocess.Popen = lambda words, **more: popen([w.replace(device.folder, "etc") for w in words], **more)
need(device.start().is_alive(), device.log())
reports = Reader(post, "reports")
need(until(lambda: device.meets() == [1], 30), "the two did not meet")
position = device.call("/v1/inbox")[1]["next"]
task = post.send(2, "drop the load", "task", 12)
need(until(lambda: device.status().get("inbox_unread"), 10), "the task did not come")
device.stop()
need(until(lambda: reports.outcomes(task), 40), "the task was not overdue")
if HOW == "move":
    os.rename("card", "card2")
    device.top = device.top.replace("/card", "/card2")
time.sleep(3)
need(device.start().is_alive(), device.log())
while now() < 90 and not reports.outcomes(task)[1:]:
    position = device.call(f"/v1/inbox?wait_s=1&from={position}")[1].get("next", position)
need(reports.outcomes(task)[1:], "no outcome came")
say([line for line in device.log().splitlines() if "WARN" in line][:1])
finish(
    int("expired" not in reports.outcomes(task)),
    f"{HOW}: a task that was never served has the reports {reports.outcomes(task)}",
)
