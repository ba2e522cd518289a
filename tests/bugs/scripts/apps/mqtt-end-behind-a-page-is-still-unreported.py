#!/usr/bin/env python3
"""600 readings wait unanswered at an MQTT bridge. An alert behind them ends, and its source must hear in_doubt or expired.
HOW=restart: the post restarts once meanwhile. aged: the alert was sent with age_s. cancel: it is cancelled.
task: it is the second of two tasks. plain: the case of 55605fba. CONTROL=1 makes it one reading."""

from kit import *

HOW = os.environ.get("HOW", "restart")
mosquitto()
consumer = Mqtt("c", "embermesh/1/+/+")
post, truck = fleet("post", "post", settings={1: '[post.mqtt]\nbroker = "127.0.0.1:1883"\n'})
post.start(), truck.start().follow().has_met()
count = 1 if CONTROL else 600
for n in range(count):
    truck.send(1, "reading", f"smoke={n}", receipt=False)
need(until(lambda: post.call("/v1/status")["inbox_unread"] == count, 60), "no backlog")
if HOW == "task":
    truck.send(1, "task", "first")
alert = truck.send(
    1,
    "task" if HOW == "task" else "alert",
    "fire",
    3600 if HOW == "cancel" else 15,
    **({"age_s": 3600} if HOW == "aged" else {}),
)
if HOW != "task":
    need(until(lambda: any(i["id"] == alert for _, i in consumer.got), 14), "it was not published")
if HOW == "cancel":
    truck.call(f"/v1/messages/{alert}/cancel", b"")
if HOW == "restart":
    post.kill(signal.SIGTERM)
    time.sleep(16)
    post.start()
ok = until(lambda: {"in_doubt", "expired"} & set(truck.outcomes(alert)), 120)
finish(int(not ok), f"{HOW}: after {now():.0f} s its source has heard {truck.outcomes(alert)}")
