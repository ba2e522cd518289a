#!/usr/bin/env python3
"""A booked order is refused because the post's store has just filled. The operator cancels it for one member.

That member was never sent it, but goes from `refused` to `unknown` with an id, for good (O1, O15). Cause: give_up in
post/src/orders.rs takes the kept booking for an accepted message. With CONTROL=1 the store has room.
"""

from kit import *

wires, post, member = fleet(["post", "sensor"], [(1, 2)], settings={1: "storage_bytes = 400000\n[post]"})
post.follow(), member.follow()
order = {"members": [2], "key": "v2", "lifetime_s": 20, "file": "v2.bin", "base64": b64(os.urandom(50000))}
order |= post.call("/v1/post/bookings", order)
filler = lambda: {"to": 2, "class": "bulk", "lifetime_s": 600, "base64": b64(os.urandom(20000))}
while not CONTROL and "id" in post.call("/v1/messages", filler()):
    pass
post.call("/v1/post/orders", order)
before = post.states("v2")[2]
need(CONTROL or before == "refused", f"it was {before}")
need(post.command("group", "cancel", "v2", "--node", "2").returncode == 0, "the cancellation failed")
wires.join(1, 2)
is_right = until(lambda: post.states("v2")[2] in ("refused", "expired"), 60)
finish(int(not is_right), f"the member was {before}, and after the cancellation is {post.states('v2')[2]}")
