#!/usr/bin/env python3
"""Both posts are up and joined throughout, and know that the sensor uses post 2. Its backlog, 20 minutes apart, goes to posts 1 and 2 by
turns: 95, 20, 95, ... 95. Six fires must have six alerts. COOL=any_post sends the cool ones there. CONTROL=1 sends all to post 1."""

from post_kit import *

cool = 1 if CONTROL else int(c) if (c := os.environ.get("COOL", "2")).isdigit() else c
one, two, sensor = fleet("post", "post", "sensor", links=[(1, 2), (2, 3)] if cool == "any_post" else None)
for node in one, two, sensor:
    node.start().follow("inbox")
two.has_met(2)
one.command("post", "add-rule", "t > 60").check_returncode()
need(until(lambda: "t > 60" in two.command("post", "rules").stdout, 40), "the rule was not shared")
first = sensor.send(1, "reading", "t=20", age_s=1200 * 14)
first = sensor.send(cool, "reading", "t=20", age_s=1200 * 12)
need(
    until(lambda: all(first in json.dumps(p.call("/v1/post/nodes/3")) for p in (one, two)), 60),
    "the reading was not shared",
)
backlog = [
    {
        "to": cool if n % 2 else 1,
        "class": "reading",
        "lifetime_s": 3600,
        "age_s": 1200 * (11 - n),
        "text": f"t={20 if n % 2 else 90 + n}",
    }
    for n in range(11)
]
need(all("id" in r for r in sensor.call("/v1/batches", {"messages": backlog})["results"]), "refused")
need(until(lambda: len(one.bodies()) + len(two.bodies()) == 13, 60), "the backlog did not come")
time.sleep(45)
shown = [sorted(a["body"]["text"].split()[2] for a in alerts(p)) for p in (one, two)]
finish(int(min(map(len, shown)) < 6), f"six fires; alerts at the posts: {shown}")
