#!/usr/bin/env python3
"""A post with a console never answers a read of its inbox while a sync of its disk takes 130 ms or more, and shows no fault.

Promises: A5 and B28 (delivery within 30 s), C117 (an alert does not wait), and api.md's `wait_s`, which ends a read.
Trigger: no crash and no load. A sync of the post's disk takes 300 ms, as on a cheap SD card or a disk that a backup keeps busy.
A sensor beside it sends one alert.
Expected: the application gets the alert in a second or two, as it does on the same disk if the post has no console (CONTROL=1).
Got: no read is ever answered, not even with an empty page, and the node writes and syncs without a pause. Messages expire unread.
Cause: `allow_next_page` raises the mark of what may have been served, and the page waits for that commit. Every `Request::HangUp`
(crates/node/src/core/requests.rs) calls `settle_served`, which lowers the mark again, even if the reader that left was not the owner.
The post's own `share::service::run` drops its `port.receive` every 250 ms (`POLL_EVERY`), which is such a hang-up. So no commit that
is slower than that ever leads to a page (SYNC_MS=130 is enough). A watcher that hangs up often does the same to any node.
"""

import os
import subprocess
import sys

sys.dont_write_bytecode = True
from kit import CONTROL, FOLDER, finish, fleet, need, now, until

SYNC_MS = int(os.environ.get("SYNC_MS", "300"))
SLOW_DISK = f"""
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {{ usleep({SYNC_MS} * 1000); return syscall(SYS_fdatasync, fd); }}
"""
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", f"{FOLDER}/slow.so", "-"], input=SLOW_DISK.encode(), check=True)
console = "" if CONTROL else f'[post]\nfolder = "{FOLDER}/post"'
wires, post, sensor = fleet(["post", "sensor"], [(1, 2)], settings={1: console})
post.kill()
os.environ["LD_PRELOAD"] = f"{FOLDER}/slow.so"
post.start()
del os.environ["LD_PRELOAD"]
wires.join(1, 2)
post.follow("inbox")
need(until(lambda: post.call("/v1/status")["neighbours"], 30), "the nodes did not meet")

alert, sent = sensor.send(1, "alert"), now()
need(until(lambda: post.got(alert) or post.call("/v1/status")["inbox_unread"], 30), "the alert did not reach the post")
if at := until(lambda: post.got(alert), 60):
    finish(int(at - sent > 30), f"the application had the alert after {at - sent:.1f} s")
finish(
    1,
    f"the alert has been in the inbox for 60 s, and no read was answered; faults: {post.call('/v1/status')['faults']}",
)
