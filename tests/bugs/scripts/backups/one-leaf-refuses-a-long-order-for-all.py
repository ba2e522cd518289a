#!/usr/bin/env python3
"""Once one leaf is enrolled, an order of over 512 bytes for `role:sensor` goes to nobody, and the error blames the post's store.

Promise: O4 and O5: a member that cannot take an order is shown as `refused` or named, and the others get it. A file is treated so.
Trigger: `group send role:sensor` with a task of 600 bytes, in a fleet with two sensors and a leaf. CONTROL=1 has no leaf.
Expected: both Linux sensors get the task, and the leaf is `refused`, or the error at least names the leaf.
Got: "the message is larger than the 512 bytes that its class and this store allow", and no order. No words leave the leaves out,
    since they count as `role:sensor` and `role:leaf` is an error.
Cause: crates/node/src/outbox/groups.rs counts `NotForALeaf` as one member's refusal, but not the `TooLarge` that accept.rs gives for a leaf.
"""

from kit import *

enrol("post", "sensor", "sensor", "drone" if CONTROL else "leaf")
post = Node(1, [2, 3], rest="[post]").start()
readers = [Reader(Node(number, [1]).start()) for number in (2, 3)]
need(until(lambda: post.meets() == [2, 3], 30), "the nodes did not meet")
said = post.ask("group", "send", "role:sensor", "x" * 600, "--key", "table").strip()
have_it = until(lambda: all(reader.ids() for reader in readers), 30)
finish(
    int(not have_it and "leaf" not in said), f"both sensors have the task: {bool(have_it)}; the command said: {said}"
)
