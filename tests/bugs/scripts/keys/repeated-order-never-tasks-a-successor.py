#!/usr/bin/env -S python3 -B
"""Repeating both commands gives a revoked member's successor the file, but never the task that waits for it. Kit: keys.

A group has a member that is revoked. The file's command fails, and advises to announce its successor. The task's
command succeeds. The operator deploys and announces the successor, and repeats both commands. The successor gets the
file, but its task stays "expired; it was cancelled, or its lifetime ended first", with a day left and no cancellation.
In the control the task has no --after, and the repeat sends it.

Promise: O2, O4 (a revoked member is `refused`, and the command fails), O12 (only the file's end makes it expire), B104.
Cause: post/src/orders/held.rs:68 gives the member up for good while its file is `refused`, which a repeat can mend.
"""

import os
import time
from pathlib import Path

from kit import CONTROL, Node, Reader, enrol, finish, must, need, until

enrol("post", "sensor", "sensor")
post, sensor, lost = Node(1, [2, 3], rest="[post]").start(), Node(2, [1]).start(), Node(3, [1]).start()
Reader(post), Reader(post, "reports"), Reader(sensor)
Path("v2.bin").write_bytes(os.urandom(3000))


def give_orders():
    print(post.ask("group", "send", "ridge", "--file", "v2.bin", "--key", "v2"))
    after = [] if CONTROL else ["--after", "v2"]
    print(post.ask("group", "send", "ridge", "install v2.bin", "--key", "install", *after))


must("group", "set", "ridge", "2,3", "-s", post.socket)
lost.burn()
must("revoke", "fleet", 3)
post.publish("revoke-3-0")
time.sleep(5)
give_orders()
time.sleep(5)

must("enrol", "fleet", "--replace", 3)
inbox = Reader(Node(3, [1]).start())
post.publish("announce-3-1")
need(until(lambda: 3 in post.meets(), 60), "the successor did not meet the post")
time.sleep(10)
give_orders()
need(until(lambda: any("-bulk-" in name for name in inbox.ids()), 60), "the successor did not get the file")
if until(lambda: any("-task-" in name for name in inbox.ids()), 45):
    finish(0, "the successor got the file and the task")
state = post.ask("group", "state", "install", "--missing").splitlines()[-1]
finish(1, f"the successor got the file, but not the task: {state}")
