#!/usr/bin/env python3
"""A post starts once with a clock that is two hours ahead, and then with a right one. It is then off for half an hour, which
the age of an alert must count. CONTROL=1 leaves out the wrong start."""

from kit import *

post, sensor = fleet("post", "sensor")
alerts = lambda: api(post, "/v1/post/alerts")["alerts"]


def start_with(offset_s):
    with open(f"{post.folder}/offset", "w") as file:
        file.write(str(offset_s))
    post.start(settings(1, 2) + "[post]\n[faults]\nclock_offset_file = 'offset'\n")


start_with(0 if CONTROL else 7200)
sensor.start(settings(2, 1))
submit(sensor, 1, "alert", "fire")
need(alerts, 30, "the alert")
stop(sensor.process)
for offset_s in 0, 1800:
    stop(post.process)
    start_with(offset_s)
age_s = alerts()[0]["raised_s_ago"]
finish(1700 < age_s < 2100, f"the console says that the alert is {age_s:.0f} s old")
