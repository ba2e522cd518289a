#!/usr/bin/env python3
"""A steady sensor sends to posts 1 and 2 by turns, and each post is told of each reading. Each history must have one row for each
message: none is dropped for its likeness to another, and none is kept again as another post's news."""

from post_kit import *

one, two, sensor = fleet("post", "post", "sensor")
for node in one, two, sensor:
    node.start().follow("inbox")
one.has_met(2)
for t in 20, 21, 22:
    for post in 1, 2:
        id = sensor.send(post, "reading", f"t={t}")
        need(
            until(lambda id=id: all(id in json.dumps(p.call("/v1/post/nodes/3")) for p in (one, two)), 60),
            "the reading was not shared",
        )
time.sleep(5)
rows = [len(history(post)) for post in (one, two)]
finish(int(rows != [6, 6]), f"six readings; rows at the posts: {rows}")
