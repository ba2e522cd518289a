#!/usr/bin/env python3
"""A drone takes on a group's file at a post. A sensor with a large store then meets the post, which sends plain files.

The drone leaves and the post burns. The drone must bring the group's file. It does not if it was relieved of guarding
that file, and evicted it for the later ones. With CONTROL=1 the sensor stays away.
"""

from kit import *

LINKS = [(1, 2), (1, 3), (3, 4)]
settings = {1: "[post]", 3: "storage_bytes = 1000000"}
wires, post, _, drone, member, _ = fleet(["post", "sensor", "drone", "sensor", "sensor"], LINKS, settings=settings)
member.follow(), wires.join(1, 3)

body = base64.b64encode(os.urandom(300_000)).decode()
order = {"members": [4, 5], "key": "map", "lifetime_s": 86400, "file": "map", "base64": body}
first = post.call("/v1/post/orders", order)["members"][0]["id"]
assert until(lambda: drone.status()["store_use"]["group_files"] > 300_000, 60), "the drone did not take the file"
assert until(lambda: drone.status()["store_use"]["carried"], 60), "the drone took no stub"
CONTROL or wires.join(1, 2)
time.sleep(15)
for _ in range(10):
    post.upload(4, "bulk", os.urandom(300_000))
time.sleep(30)
post.kill(), time.sleep(10)
use = drone.status()["store_use"]
wires.join(3, 4)
has_come = until(lambda: member.got(first), 90)
held = f"the drone had {use['group_files']} bytes of it and {use['carried']} of plain files"
finish(int(not has_come), f"the group's file {'came' if has_come else 'did not come'}: {held}")
