#!/usr/bin/env python3
"""A task that waits for a file is cancelled, and its member hears of that. The post's keys are then rotated as a matter of
routine, and later its folders are restored from a backup. The cancelled task must not run. CONTROL=1 leaves out the rotation.
"""

from pathlib import Path

from kit import *


def state():
    return post.call("/v1/post/orders/install")[1]["members"][0]["state"]


enrol("post", "sensor")
post, member = Node(1, [2], rest="[post]").start(), Node(2, [1]).start()
Reader(post), Reader(post, "reports")
inbox = Reader(member)
need(until(post.meets, 30), "they did not meet")
inbox.paused = True
time.sleep(2)
Path("v2.bin").write_bytes(os.urandom(3000))
must("group", "send", "2", "--file", "v2.bin", "--key", "v2", "-s", post.socket)
must("group", "send", "2", "install", "--after", "v2", "--key", "install", "-s", post.socket)
time.sleep(3)
post.stop()
subprocess.run(["cp", "-a", post.folder, "backup"], check=True)
post.start()
time.sleep(3)
must("group", "cancel", "install", "-s", post.socket)
need(until(lambda: member.call("/v1/status")[1]["counters"]["expired"], 60), "the cancellation did not arrive")
say("the member has the cancellation, and the task is", state())
if not CONTROL:
    must("rotate", "fleet", 1)
    post.take_credentials()
    post.publish("announce-1-1")
    time.sleep(10)
    post.publish("revoke-1-0")
time.sleep(20)
post.stop()
for name in ("data", "post"):
    shutil.rmtree(f"{post.folder}/{name}")
    subprocess.run(["cp", "-a", f"backup/{name}", post.folder], check=True)
post.start()
inbox.paused = False
if until(lambda: any("-task-" in one for one in inbox.ids()), 90):
    finish(1, "the task ran, although the member had heard of its cancellation")
need(inbox.ids(), "the file did not arrive")
finish(0, f"the task did not run, and is {state()}")
