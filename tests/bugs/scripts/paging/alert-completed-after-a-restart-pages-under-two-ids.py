#!/usr/bin/env python3
"""An alert for all posts that is refused for one post, and repeated after its source has restarted, pages under two ids.

Promise: W2 ("an alert for all posts has one `id` unless its source knows no date").
Trigger: `/v1/alerts` takes the alert for post 2 and refuses it for post 1. The sensor restarts, and the call is repeated with the
same `key`. CONTROL=1 leaves out the restart.
Expected: one `id`.
Got: two alarms with different ids at each post.
Cause: `print_for` in crates/post/src/picture/alerts/shared.rs knows copies by their source's start too, and
crates/node/src/outbox/siblings.rs remembers only this start's alerts.
"""

from kit import *

pager, settings = Pager(), f"[post]\nremind_after_s = 10\n{WEBHOOK}"
one, two, sensor = fleet("post", "post", "sensor", settings={1: settings, 2: settings})
one.start().follow("inbox"), two.start().follow("inbox"), sensor.start().has_met(2)
time.sleep(5)
door = {"to": 1, "class": "alert", "lifetime_s": 3600, "text": "door opened"}
for count in 30, 2:
    sensor.call("/v1/batches", {"messages": [door] * count})
alert = lambda: sensor.call("/v1/alerts", {"lifetime_s": 3600, "key": "fire-17", "text": "flames in sector 7"})["posts"]
need(not all("id" in result for result in alert().values()), "the first call was not refused in part")
time.sleep(2)
if not CONTROL:
    sensor.kill(signal.SIGTERM)
    sensor.start().has_met(2)
need(all("id" in result for result in alert().values()), "the repeat was refused")
first = need(until(lambda: pager.about(3, "flames"), 30), "the fire paged nobody")[0]
acknowledge([one, two][first["post"] - 1], first["number"])
until(lambda: len({alarm["id"][17:] for alarm in pager.about(3, "flames")}) > 1, 120)
ids = sorted({alarm["id"][17:] for alarm in pager.about(3, "flames")})
verdict(len(ids) > 1, f"one alert, acknowledged at its first alarm, paged under the ids {ids}")
