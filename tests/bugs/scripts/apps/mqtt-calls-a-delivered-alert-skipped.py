#!/usr/bin/env python3
"""Post 1's MQTT consumer answers nothing, and 600 readings wait. An alert for any post goes on to post 2, which delivers it.
any-post.md: it "leaves the stalled post's inbox, and is not shown there as skipped" (P8). CONTROL=1 makes it one reading."""

from kit import *

mosquitto()
consumer = Mqtt("c", "embermesh/1/+/+")
near, far, truck, sensor = fleet(
    "post",
    "post",
    "truck",
    "sensor",
    settings={1: '[post.mqtt]\nbroker = "127.0.0.1:1883"\n'},
    links=[(4, 1), (1, 3), (3, 2)],
)
near.start(), far.start().follow("inbox"), truck.start().has_met(2), sensor.start().follow("reports").has_met()
count = 1 if CONTROL else 600
for n in range(count):
    sensor.send(1, "reading", f"smoke={n}", receipt=False)
need(until(lambda: near.call("/v1/status")["inbox_unread"] == count, 60), "no backlog")
alert = sensor.send("any_post", "alert", "flames", 130)
need(until(lambda: any(i["id"] == alert for _, i in consumer.got), 30), "it did not go to the near post")
need(until(lambda: "delivered" in sensor.outcomes(alert), 120), "the far post did not deliver it")
notice = until(lambda: [(t, i) for t, i in consumer.got if i["id"] == alert and "/skipped/" in t], 90)
finish(int(bool(notice)), f"its source heard {sensor.outcomes(alert)}; notices on MQTT: {notice}")
