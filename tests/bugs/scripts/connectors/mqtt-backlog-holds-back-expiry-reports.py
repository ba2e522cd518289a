#!/usr/bin/env python3
"""Nobody has subscribed to readings yet, so 600 wait at a post's MQTT bridge. One more has 5 s to live. Its source is a neighbour, and
must hear `expired`. CONTROL=1 has 100 waiting."""

from kit import *

post, sensor = fleet("post", "sensor")
Mosquitto()
Consumer("alarms", "embermesh/1/alert/#", "embermesh/1/skipped/#")
post.start(settings(1, 2) + "[post]\n" + bridge())
sensor.start(settings(2, 1))
reports, count = Follower(sensor, "reports"), 100 if CONTROL else 600
api(
    sensor,
    "/v1/batches",
    {"messages": [{"to": 1, "class": "reading", "lifetime_s": 86400, "text": "smoke=41"}] * count},
)
need(lambda: post.status()["inbox_unread"] >= count, 30, "the backlog")
short = submit(sensor, 1, "reading", "short", lifetime_s=5)
until(lambda: "expired" in reports.outcomes(short), 100)
finish("expired" in reports.outcomes(short), f"within 100 s its source heard {reports.outcomes(short)}")
