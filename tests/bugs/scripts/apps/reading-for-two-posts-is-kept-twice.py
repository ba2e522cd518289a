#!/usr/bin/env python3
"""A sensor sends each reading to posts 1 and 2 by number. Each post's history must have it once, and not again as the other's
news. CONTROL=1 sends to post 1 alone."""

from post_kit import *

one, two, sensor = fleet("post", "post", "sensor")
for node in one, two, sensor:
    node.start().follow("inbox")
one.has_met(2)
for t in 20, 21, 22:
    for post in [1] if CONTROL else [1, 2]:
        id = sensor.send(post, "reading", f"t={t}")
        time.sleep(0.1)
    need(
        until(lambda id=id: all(id in json.dumps(p.call("/v1/post/nodes/3")) for p in (one, two)), 60),
        "the reading was not shared",
    )
time.sleep(5)
rows = [len(history(post)) for post in (one, two)]
finish(int(rows != [3, 3]), f"three readings; rows at the posts: {rows}")
