"""guarantees.md: after `post restore`, a post keeps its older tasks back for 20 s, so that its neighbours can tell it of a cancellation.

Trigger: a post is restored from before a cancellation, and restarts at once. It meets the task's device, and a moment later the
neighbour that has the cancellation.
Expected: the task is skipped.
Got: it runs.
Cause: `catches_up_until` in crates/node/src/outbox/reports.rs is only in memory, and the first start deletes the backup's mark.

With CONTROL=1 the post does not restart.
"""

import sys

sys.dont_write_bytecode = True
from kit import *

enrol("post", "drone", "sensor")
links()
post, drone, sensor = Node(1, [2, 3], rest="[post]").start(), Node(2, [1]).start(), Node(3, [1]).start()
inbox = Reader(drone)
cancelled, _ = post.send(2, "drop water", "task"), post.send(2, "return", "task")
need(post.tool("post", "backup", "backup").returncode == 0, "the backup failed")
need(post.call(f"/v1/messages/{cancelled}/cancel", b"")[0] == 200, "the cancellation was refused")
links((1, 3))
need(until(lambda: post.meets() and post.status().get("on_one_disk") == 0, 60), "the neighbour got no copy")
post.stop(signal.SIGKILL).lose("data", "post")
need(post.tool("post", "restore", "backup").returncode == 0, "the restore failed")
links((1, 2))
began = now()
post.start()
if not CONTROL:
    post.stop().start()
until(inbox.ids, began + 12 - now())
if cancelled in inbox.ids():
    finish(1, "BUG: the cancelled task ran within the 20 s")
need(2 in post.meets() and now() < began + 15, "the post was too slow to meet its device")
links((1, 2), (1, 3))
need(until(lambda: len(inbox.items) > 1, 90), "the tasks did not end")
need(cancelled not in inbox.ids(), "the neighbour's word came too late")
finish(0, "right: the cancelled task was skipped")
