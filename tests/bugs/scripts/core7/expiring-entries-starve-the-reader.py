#!/usr/bin/env python3
"""Once unread entries begin to expire, the application gets no page at all, so it never catches up and everything expires, alerts too.

Promises: A5 and B28, B35 (it recovers unaided), C117 (an alert does not wait behind a backlog), and `wait_s`, which ends a read.
Trigger: a post with no console, whose disk takes 100 ms for a sync. Sensors send 80 readings a second, and the brief has 133. The
post's application stops for longer than a reading lives, and then reads again. A sensor sends an alert.
Expected: it gets the alert at once and catches up, as it does on the same disk if the readings live longer (CONTROL=1).
Got: no read is answered for as long as the sensors go on, and `status` shows no fault. With SYNC_MS=30 the alert took 39 s.
Cause: `expire_entered` in crates/node/src/inbox/clerk/entries.rs calls `Log::revise`, which moves `ready` to the next commit, and
`readable` gives no page until `ready` is synced. While some entry expires during every commit, that is never so. Entries go on expiring
as fast as they came, since none is read. A backlog that a carrier brings near the end of its lifetime should do the same.
"""

import os
import random
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from kit import CONTROL, FOLDER, b64, background, finish, fleet, need, now, until

SYNC_MS, SENSORS, LIFETIME_S, GAP_S = int(os.environ.get("SYNC_MS", "100")), 12, 20, 0.15
SLOW_DISK = f"""
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {{ usleep({SYNC_MS} * 1000); return syscall(SYS_fdatasync, fd); }}
"""
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", f"{FOLDER}/slow.so", "-"], input=SLOW_DISK.encode(), check=True)
links = [(1, n) for n in range(2, SENSORS + 2)]
wires, post, *sensors = fleet(["post"] + ["sensor"] * SENSORS, links)
post.kill()
os.environ["LD_PRELOAD"] = f"{FOLDER}/slow.so"
post.start()
del os.environ["LD_PRELOAD"]
for link in links:
    wires.join(*link)
post.follow("inbox")


def measure(sensor):
    reading = {"to": 1, "class": "reading", "lifetime_s": 86400 if CONTROL else LIFETIME_S}
    while True:
        time.sleep(GAP_S * random.uniform(0.5, 1.5))
        sensor.call("/v1/messages", reading | {"base64": b64(os.urandom(40))})


for sensor in sensors:
    sensor.follow("reports")
    background(measure, sensor)
need(until(lambda: len({entry["source"] for entry in post.entries}) == SENSORS, 60), "readings did not come")
time.sleep(5)
post.is_reading = False
time.sleep(LIFETIME_S + 5)
post.is_reading = True
back, before = now(), len(post.entries)
alert = sensors[0].send(1, "alert")
if at := until(lambda: post.got(alert), 60):
    finish(int(at - back > 30), f"the application had the alert after {at - back:.1f} s")
need(post.call(f"/v1/messages/{alert}")["state"] == "arrived", "the alert did not reach the post")
status = post.call("/v1/status")
served, unread = len(post.entries) - before, status["inbox_unread"]
finish(1, f"in 60 s the reader got {served} entries and not the alert; {unread} are unread; faults: {status['faults']}")
