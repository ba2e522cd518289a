#!/usr/bin/env python3
"""Two joined posts. A sensor sends post 1 a hot reading (dated 60 minutes back), and post 2 a cool one (30 minutes back), which post 1 is told of.
Post 1 is stopped and started. A minute later, a hot reading for post 1 is a second fire and must raise an alert. CONTROL=1 does not restart it."""

from post_kit import *

one, two, sensor = fleet("post", "post", "sensor")
for node in one, two, sensor:
    node.start().follow("inbox")
one.has_met(2)
one.command("post", "add-rule", "t > 60").check_returncode()
need(until(lambda: "t > 60" in two.command("post", "rules").stdout, 40), "the rule was not shared")


def send(post, text, age_s):
    id = sensor.send(post.number, "reading", text, age_s=age_s)
    need(
        until(lambda: all(id in json.dumps(p.call("/v1/post/nodes/3")) for p in (one, two)), 60),
        "the reading was not shared",
    )
    time.sleep(5)


send(one, "t=95", 3600)
send(two, "t=20", 1800)
if not CONTROL:
    one.kill(signal.SIGTERM)
    one.start()
time.sleep(60)
send(one, "t=99", 0)
time.sleep(10)
shown = [[a["body"]["text"] for a in alerts(p)] for p in (one, two)]
finish(int(min(map(len, shown)) < 2), f"two fires; alerts at the posts: {shown}")
