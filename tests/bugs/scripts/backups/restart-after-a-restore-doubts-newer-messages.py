"""B127: a message that is surely newer than a restore is not in doubt. This is a regression from 0.7.0.

Trigger: a post is restored, takes in new readings, and restarts before its application has read. The application then brings a
position that fits the backup.
Expected: the new readings are served.
Got: they are in doubt.
Cause: a restore disowns the inbox's positions (crates/node/src/inbox/recover.rs, `recover_from_backup`). So that position shows a
loss once more, and `note_loss` dates it at the later start.

With CONTROL=1 the post does not restart.
"""

import sys

sys.dont_write_bytecode = True
from kit import *


def read(position):
    code, page = post.call("/v1/inbox?wait_s=1" + (f"&from={position}" if position else ""))
    need(code == 200, f"the read failed: {page}")
    served.extend(entry["id"] for entry in page["entries"])
    return page["next"]


enrol("post", "sensor")
links((1, 2))
post, sensor, served, position = Node(1, [2], rest="[post]").start(), Node(2, [1]).start(), [], None
for _ in range(3):
    position = read(position)
need(post.tool("post", "backup", "backup").returncode == 0, "the backup failed")
post.stop(signal.SIGKILL).lose("data")
need(post.tool("post", "restore", "backup").returncode == 0, "the restore failed")
need(until(post.start().meets, 60), "the nodes did not meet")
time.sleep(10)
fresh = sensor.send(1, "fresh")
need(until(lambda: post.status().get("inbox_unread"), 60), "the reading got no entry")
time.sleep(10)
if not CONTROL:
    post.stop().start()
for _ in range(20):
    position = read(position)
    if fresh in served:
        finish(0, "right: the new reading was served")
need(post.status().get("in_doubt"), "the reading is neither served nor in doubt")
finish(1, "BUG: a reading that came after the restore is in doubt")
