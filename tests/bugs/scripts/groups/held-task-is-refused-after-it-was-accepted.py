#!/usr/bin/env python3
"""A1, O12, O2. A post accepts a long task that is to follow a file, and shows its members as `held`. Once they have
the file, it refuses them all as `too_large`, though each task fits in its store. Repeating the command sends nothing.

Cause: `check_held` checks the size of only one task (crates/post/src/orders.rs:325). `release` submits all that are due
as one group, which must fit together (crates/node/src/outbox/groups.rs:177), and records that refusal as final
(crates/post/src/orders/held.rs:51).

CONTROL=1 sends a short task. Kit: groups.
"""

import os

from kit import CONTROL, finish, fleet, need, until

links = [(1, 2), (1, 3), (1, 4)]
wires, post, *members = fleet(["post"] + ["sensor"] * 3, links, settings={1: "storage_bytes = 300000\n[post]"})
for node in (post, *members):
    node.follow()
for link in links:
    wires.join(*link)
post.send_file("2-4", "v2", os.urandom(3000))
need(until(lambda: set(post.states("v2").values()) == {"delivered"}, 40), "the file did not arrive")
order = "group", "send", "2-4", os.urandom(3000 if CONTROL else 30_000).hex(), "--after", "v2", "--key", "install"
sent = post.command(*order)
if sent.returncode:
    finish(0, f"the order was refused at once: {sent.stderr.strip()}")
until(lambda: "held" not in post.states("install").values(), 20)
post.command(*order)
has_run = until(lambda: all(member.texts() for member in members), 40)
finish(int(not has_run), f"the order was accepted, and after a repeat its members are {post.states('install')}")
