#!/usr/bin/env python3
"""Both posts are up and joined. A sensor that was cut off hands over its backlog: hot for post 1 (80 minutes ago), clear for post 2
(40 minutes ago), hot for post 1 (now). Post 2 shares only a node's latest reading, so post 1 never hears of the clear one, and the
second fire raises no alert. CONTROL=1 sends the clear reading to post 1."""

from post_kit import *

one, two, truck, sensor = fleet("post", "post", "truck", "sensor", links=[(1, 2), (1, 3), (3, 4)])
one.start().follow("inbox")
two.start().follow("inbox")
sensor.start()
one.has_met()
one.command("post", "add-rule", "t > 60").check_returncode()
time.sleep(50)
for to, text, minutes in (1, "t=90", 80), (1 if CONTROL else 2, "t=20", 40), (1, "t=99", 0):
    sensor.send(to, "reading", text, age_s=60 * minutes)
truck.start()
need(until(lambda: len(one.entries + two.entries) == 3, 60), "the readings did not come")
time.sleep(35)
shown = [[alert["body"]["text"] for alert in alerts(post)] for post in (one, two)]
finish(int(len(shown[0]) < 2), f"two fires, and the posts show {shown}")
