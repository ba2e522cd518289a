#!/usr/bin/env python3
"""A post orders a file and a task that waits for it. The file lies unread at the member when the post's data folder is restored
from before the order. The post's own folder is intact. The member then reads the file, but the task stays `held`.
LOST=1 loses the disk instead. REPEAT=1 then repeats both commands. CONTROL=1 only restarts the post.

Promise: groups.md's table: "Either one is restored from a copy ... Nothing is needed", and for a lost disk "The post goes on with
the tasks that its folder holds"; A1, A5.
Cause: the node has forgotten the file and gets no report of it. The folder has its id, but only traces it locally, and shows
`unknown`, which `stage_of` in post/src/orders/held.rs takes for Waits. Nothing asks the member.
"""

from pathlib import Path

from kit import *


def give_orders():
    return post.ask("group", "send", "2", "--file", "v2.bin", "--key", "v2") + post.ask(
        "group", "send", "2", "install", "--after", "v2", "--key", "install"
    )


enrol("post", "sensor")
post, member = Node(1, [2], rest="[post]").start(), Node(2, [1]).start()
_, reports, inbox = Reader(post), Reader(post, "reports"), Reader(member)
need(until(post.meets, 30), "they did not meet")
time.sleep(3)
inbox.paused = True
post.stop()
subprocess.run(["cp", "-a", post.data, "backup"], check=True)
post.start()
time.sleep(3)
Path("v2.bin").write_bytes(os.urandom(30_000))
give_orders()
need(post.call("/v1/post/orders/install")[1]["members"][0]["state"] == "held", "the task is not held")
time.sleep(25)
post.stop()
if not CONTROL:
    shutil.rmtree(post.data)
    subprocess.run(["mkdir", post.data] if os.environ.get("LOST") else ["cp", "-a", "backup", post.data], check=True)
post.start()
need(until(post.meets, 60), "they did not meet again")
time.sleep(10)
inbox.paused = False
need(until(inbox.ids, 30), "the file did not arrive")
if os.environ.get("REPEAT"):
    time.sleep(5)
    print(give_orders())
if until(lambda: any("-task-" in one for one in inbox.ids()), int(os.environ.get("WAIT_S", 120))):
    finish(0, "the task ran")
print("reports:", reports.outcomes(inbox.ids()[0]), post.ask("trace", inbox.ids()[0]))
finish(1, "the member has acknowledged the file, but the task is " + post.ask("group", "state", "install", "--missing"))
