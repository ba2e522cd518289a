#!/usr/bin/env -S python3 -B
"""`publish announce-3-0 && group send role:sensor ...` at a post leaves out sensor 3, and ends `delivered`. Kit: keys.

The members are then fixed, so repeating the command does not help. The control waits 5 s between the two commands.

Promise: O3 (`role:sensor` is "every node of that role"), F4, O15.
Cause: post/src/orders/recipients.rs:71 goes by the picture, which learns of decrees only from a poll every 2 s
(post/src/watch.rs:201-211).
"""

import time

from kit import CONTROL, Node, Reader, enrol, finish, must, need, until

enrol("post", "sensor")
post = Node(1, range(2, 6), rest="[post]").start()
Reader(post), Reader(post, "reports"), Reader(Node(2, [1]).start())
need(until(lambda: post.meets() == [2], 60), "the post did not meet the sensor")
enrol("post", *["sensor"] * 4)

# The poll can fall between the two commands, so there are three tries.
for number in (3, 4, 5):
    post.publish(f"announce-{number}-0")
    time.sleep(5 if CONTROL else 0)
    order = ("group", "send", "role:sensor", "raise sample rate", "--key", f"rate-{number}", "-s", post.socket)
    must(*order)
    inbox = Reader(Node(number, [1]).start())
    need(until(inbox.node.meets, 60), "the newcomer did not meet the post")
    time.sleep(5)
    must(*order)
    if not until(inbox.ids, 30):
        state = post.ask("group", "state", f"rate-{number}").strip()
        need(state.startswith("delivered"), f"the order is only slow: {state}")
        finish(1, f'sensor {number} was announced before the order for {number - 1} sensors, and lacks it: "{state}"')
finish(0, "each order reached the sensor that had just been announced")
