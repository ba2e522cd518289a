#!/usr/bin/env python3
"""A post of 0.5.0 with no battery clock holds a task for a file. It is off until the task's lifetime is over, and comes
back with 0.6.0. The task must never run (docs/groups.md: "only while it is sure that the lifetime is not over"; CHANGELOG:
"Tasks that 0.5.0 is holding need no step"). The member stays up, so the time off is known. CONTROL=1 runs 0.6.0 throughout.

Cause: the folder hands the task over with a lifetime by its own clock, which lacks the time off and is fixed by the first
submission. save_task stamps it as of this start, so left_ms is sure of it.
"""

import kit
from kit import *

LIFETIME_S, OFF_S = 45, 75
if not CONTROL:
    kit.BINARY = os.environ["OLD"]
wires, post, member = fleet(["post", "sensor"], [(1, 2)], settings={1: "battery_clock = false\n[post]"})
wires.join(1, 2), post.follow()
need(until(lambda: post.call("/v1/status")["neighbours"], 20), "the post met nobody")
post.call(
    "/v1/post/orders", {"group": "2", "key": "v2", "file": "v2.bin", "base64": b64(os.urandom(3000)), "lifetime_s": 30}
)
post.call(
    "/v1/post/orders", {"group": "2", "key": "install", "after": "v2", "text": "install", "lifetime_s": LIFETIME_S}
)
ordered_at = now()
need(post.states("install") == {2: "held"}, "the task is not held")
time.sleep(3), post.kill(signal.SIGTERM), wires.cut(1, 2), member.follow()
need(until(lambda: member.entries, 20), "the file did not come")
time.sleep(OFF_S)
kit.BINARY = BINARY
post.reboot(-OFF_S), post.start(), post.send(2, "task")
time.sleep(2), wires.join(1, 2)
if at := until(lambda: next((it["at"] for it in member.entries if it.get("base64") == b64(b"install")), None), 45):
    finish(1, f"the task ran {at - ordered_at:.0f} s after its order, whose lifetime was {LIFETIME_S} s")
need(post.states("v2") == {2: "delivered"}, "the file's receipt did not come")
finish(0, f"the task did not run, and is {post.states('install')[2]}")
