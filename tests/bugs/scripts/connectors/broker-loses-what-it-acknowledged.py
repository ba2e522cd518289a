#!/usr/bin/env python3
"""Every reading that is reported `delivered` must reach a consumer that was away.
HOW=queue (mosquitto's default queue), kill (mosquitto is killed) or acl (the consumer may read nothing). CONTROL=1 has none."""

from kit import *

HOW = "" if CONTROL else os.environ.get("HOW", "queue")
post, sensor = fleet("post", "sensor")
with open("acl", "w") as file:
    file.write("topic write embermesh/#\n")
broker = Mosquitto(f"acl_file {FOLDER}/acl" * (HOW == "acl"), "" if HOW == "queue" else "max_queued_messages 0")
user = Consumer("user", "embermesh/1/#")
user.client.disconnect()
user.client.loop_stop()
broker.process.send_signal(signal.SIGUSR1)
post.start(settings(1, 2) + bridge())
sensor.start(settings(2, 1))
reports = Follower(sensor, "reports")
api(
    sensor,
    "/v1/batches",
    {"messages": [{"to": 1, "class": "reading", "lifetime_s": 600, "text": "x", "receipt": True}] * 1500},
)
need(lambda: len(reports.items) == 1500, 60, "the receipts")
if HOW == "kill":
    stop(broker.process, signal.SIGKILL)
    broker.start()
user = Consumer("user")
until(lambda: len(user.got) >= 1500, 15)
finish(
    len(user.got) >= 1500,
    f"1500 were reported delivered, and the consumer has {len(user.got)}; {[w for w in post.warnings() if 'MQTT' in w]}",
)
