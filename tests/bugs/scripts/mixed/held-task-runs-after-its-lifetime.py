#!/usr/bin/env python3
"""A post with no battery clock has a task that waits for a file, and is off until the task's lifetime is over. It must never run.

The member stays up, so it knows for how long the post was off. The post sends one alert before it meets the member again.
CONTROL=1 leaves that alert out.
"""

import sys

sys.dont_write_bytecode = True
from kit import *

LIFETIME_S, OFF_S = 45, 75
wires, post, member = fleet(["post", "sensor"], [(1, 2)], settings={1: "battery_clock = false\n[post]"})
wires.join(1, 2)
post.follow()
need(until(lambda: post.call("/v1/status")["neighbours"], 20), "the post met nobody")
post.call(
    "/v1/post/orders", {"group": "2", "key": "v2", "file": "v2.bin", "base64": b64(os.urandom(3000)), "lifetime_s": 30}
)
time.sleep(3)
wires.cut(1, 2)
post.call(
    "/v1/post/orders",
    {"group": "2", "key": "install", "after": "v2", "text": "install v2.bin", "lifetime_s": LIFETIME_S},
)
ordered_at = now()
need(post.states("install") == {2: "held"}, "the task is not held")

post.kill()
member.follow()  # it takes the file while the post is off
need(until(lambda: member.entries, 20), "the file did not come")
time.sleep(OFF_S)
post.reboot(-OFF_S)  # its clock has stood still
post.start()
if not CONTROL:
    post.send(2, "alert")
time.sleep(2)
wires.join(1, 2)


def ran_at():
    return next((entry["at"] for entry in member.entries if entry.get("base64") == b64(b"install v2.bin")), None)


if at := until(ran_at, 45):
    finish(1, f"the task ran {at - ordered_at:.0f} s after its order, whose lifetime was {LIFETIME_S} s")
need(post.states("v2") == {2: "delivered"}, "the file's receipt did not come")
finish(0, f"the task did not run, and is {post.states('install')[2]}")
