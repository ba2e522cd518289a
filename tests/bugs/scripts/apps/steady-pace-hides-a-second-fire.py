#!/usr/bin/env python3
"""A sensor reports every 20 minutes, to posts 1 and 2 by turns: hot, clear, hot, clear, hot. That is three fires, 40 minutes apart.
Post 2 is off meanwhile. Post 1 takes the even pace for one fire, also after post 2 is back and has the clear readings.
CONTROL=1 makes the pace uneven."""

from post_kit import *

one, two, sensor = fleet("post", "post", "sensor")
one.start().follow("inbox")
sensor.start()
sensor.has_met()
one.command("post", "add-rule", "t > 60").check_returncode()
for n, minutes in enumerate([100 if CONTROL else 80, 60, 40, 20, 0]):
    sensor.send(1 + n % 2, "reading", "t=20" if n % 2 else f"t=9{n}", age_s=60 * minutes)
    time.sleep(1)
two.start().follow("inbox")
need(until(lambda: (len(one.entries), len(two.entries)) == (3, 2), 60), "the readings did not come")
time.sleep(40)
shown = [[alert["body"]["text"] for alert in alerts(post)] for post in (one, two)]
finish(int(len(shown[0]) < 3), f"three fires, and the posts show {shown}")
