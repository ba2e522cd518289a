#!/usr/bin/env python3
"""A sensor with the default cap fills its 16 MB card with readings for an absent post. Another post is beside it.

It must still take an alert and a task's result for that post. With CONTROL=1 its cap is reached before the card is.
"""

from kit import *

post, sensor, absent = members("post", "sensor", "post")
link(post, sensor)
sensor.own_disk("16m")
sensor.cap = 12_000_000 if CONTROL else None
post.start().follow(), sensor.start().follow()
until(lambda: 1 in sensor.status()["reachable_posts"], 20) is not None or give_up("they did not meet")
count = 0
for _ in range(3):
    count += len(fill(sensor, absent, 300, lifetime=86400, step=1000))
    time.sleep(2)
say(count, "readings;", sensor.brief())
task = post.send(sensor, b"look", "task")["id"]
until(lambda: task in sensor.got, 30) is not None or give_up("the task did not come")
replies = {}


def both():
    if "id" not in replies.get("alert", {}):
        replies["alert"] = sensor.send(post, b"fire".ljust(400), "alert")
    time.sleep(1)
    return "id" in replies["alert"]


is_taken = until(both, 40) is not None
say("result:", sensor.call("POST", f"/v1/messages/{task}/result", {"succeeded": True, "text": "x" * 400}))
finish(is_taken, f"the alert, tried for 40 s: {replies['alert']}")
