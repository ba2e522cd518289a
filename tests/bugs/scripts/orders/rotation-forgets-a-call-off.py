#!/usr/bin/env python3
"""A task that waits for a file is cancelled, and shown as `expired`. The member hears of that. The post's keys are then rotated as
a matter of routine, and later its folders are restored from a backup. The cancelled task runs. CONTROL=1 leaves out the rotation.

Promise: groups.md: "A member skips it if it ... has heard that it was cancelled"; B43. The known issue needs word NOT to have come.
Cause: node/src/inbox/turns/called_off.rs: `contains` ignores a note after any further revocation of the issuer, and the post,
which has marked the member as told, does not tell it again under its new keys.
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
need(until(lambda: state() == "expired", 60), "the member did not answer the cancellation")
say("the member has answered the cancellation, and the task is", state())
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
    finish(1, "the task ran, although the member had answered its cancellation and it was shown as expired")
need(inbox.ids(), "the file did not arrive")
finish(0, f"the task did not run, and is {state()}")
