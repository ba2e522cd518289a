#!/usr/bin/env python3
"""A task waits for a file that its member has not yet read. The member's keys are rotated by the steps for a leaked key: the
revocation is published at the node, the node restarts, and the announcement is published 20 s later. The accepted task becomes
`refused` and is never sent, though the member is sound and has the file. A plain task from the same moment runs.
SUCCESSOR=1 instead revokes and replaces the member, and announces the successor 20 s after it starts.
CONTROL=1 publishes the announcement first.

Promise: A1, B104 (a live task ends only by running, its lifetime or cancellation); security.md: "Order and repeats do not matter".
Cause: node/src/outbox/holding.rs `send`: RevokedNode moves the member to Stage::Revoked for good. The file's receipt encloses the
new certificate, so it is taken before the announcement is.
"""

from pathlib import Path

from kit import *

enrol("post", "sensor")
post, member = Node(1, [2], rest="[post]").start(), Node(2, [1]).start()
Reader(post), Reader(post, "reports")
inbox = Reader(member)
time.sleep(3)
inbox.paused = True
time.sleep(2)
need(until(post.meets, 30), "they did not meet")
Path("v2.bin").write_bytes(os.urandom(3000))
must("group", "send", "2", "--file", "v2.bin", "--key", "v2", "-s", post.socket)
must("group", "send", "2", "install", "--after", "v2", "--key", "install", "-s", post.socket)
plain = post.send(2, "plain", "task")
time.sleep(3)
if os.environ.get("SUCCESSOR"):
    member.burn()
    must("revoke", "fleet", 2)
    post.publish("revoke-2-0")
    must("enrol", "fleet", "--replace", 2)
    if CONTROL:
        post.publish("announce-2-1")
    inbox.node = Node(2, [1]).start()
else:
    must("rotate", "fleet", 2)
    if CONTROL:
        post.publish("announce-2-1")
    member.publish("revoke-2-0")
    time.sleep(2)
    member.take_credentials()
inbox.paused = False
time.sleep(20)
post.publish("announce-2-1")
if until(lambda: any(one.get("body") == b"install" for one in inbox.items), 100):
    finish(0, "the task ran")
need(plain in inbox.ids() and any("-bulk-" in one for one in inbox.ids()), "the file or the plain task did not arrive")
finish(
    1,
    "the member has the file and the plain task, but the accepted task is: "
    + post.ask("group", "state", "install", "--missing"),
)
