#!/usr/bin/env python3
"""Two sensors beside their post have read a group's file of 300 kB. A third member is out of reach or burnt.

A later file of 450 kB (56% of their capacity; 72% is allowed) must arrive (A5, A7, B72). It waits as long as the first lives,
since EVERY neighbour of the issuer keeps the first as Tenure::Guarded, which is never evicted, though one second disk would
do (node/src/objects.rs, review_tenures). With CONTROL=1 the third member is in reach.
"""

from kit import *

small = {1: "[post]", 2: "storage_bytes = 1000000", 3: "storage_bytes = 1000000"}
wires, post, member, *_ = fleet(
    ["post", "sensor", "sensor", "sensor", "truck"], [(1, n) for n in (2, 3, 4, 5)], settings=small
)
[node.follow() for node in nodes], [wires.join(1, n) for n in (2, 3, 4, 5)]
time.sleep(3)
CONTROL or wires.cut(1, 4)


def arrives(key, size, members):
    order = {"members": members, "key": key, "lifetime_s": 259200, "file": key, "base64": b64(os.urandom(size))}
    need("members" in post.call("/v1/post/orders", order), "the order was refused")
    return until(lambda: post.states(key)[2] == post.states(key)[3] == "delivered", 100)


need(arrives("map", 300000, [2, 3, 4]), "the first file did not come")
time.sleep(10)
need(CONTROL or nodes[4].call("/v1/status")["store_use"]["group_files"] > 300000, "the truck's large store has no copy")
if arrives("v2", 450000, [2, 3]):
    finish(0, "the second file came")
id = post.call("/v1/post/orders/v2")["members"][0]["id"]
finish(1, f"after 100 s it is {post.states('v2')}, and waits for {member.call(f'/v1/messages/{id}')['waiting_for']}")
