#!/usr/bin/env python3
"""A post has a truck on a fast link, and a sensor with an empty store on a slower one. A member beyond the sensor is away.

The post burns a minute after it has sent the group a file, which must still reach the member. It does not if the sensor,
relieved of guarding the file, stops fetching it. With CONTROL=1 the truck is away.
"""

from kit import *

LINKS = [(1, 2), (1, 3), (3, 4)]
settings = {1: "[post]", 3: "storage_bytes = 4000000"}
wires, post, truck, sensor, member, _ = fleet(["post", "truck", *["sensor"] * 3], LINKS, settings=settings)
# Of two neighbours that are alike, the one that was met last gets the members' stubs, and the truck never meets a member.
member.follow(), CONTROL or wires.join(1, 2)
assert CONTROL or until(post.meets, 60), "the post did not meet the truck"
wires.join(1, 3, rate_bps=2e5)
assert until(lambda: post.meets() == ([3] if CONTROL else [2, 3]), 60), "the post met nobody"

body = os.urandom(300_000)
order = {"members": [4, 5], "key": "map", "lifetime_s": 86400, "file": "map", "base64": base64.b64encode(body).decode()}
assert "members" in post.call("/v1/post/orders", order), "the order was refused"
time.sleep(60)
assert until(lambda: not post.status()["on_one_disk"], 60), "the file has no second disk"
if not sensor.status()["store_use"]["carried"]:
    finish(2, "the stubs' second disk is the truck, so this proves nothing")
held = sensor.status()["store_use"]["group_files"]
post.kill(), wires.join(3, 4)
has_come = until(member.had, 90)
finish(int(not has_come), f"the sensor had {held} bytes, and the file {'came' if has_come else 'did not come'}")
