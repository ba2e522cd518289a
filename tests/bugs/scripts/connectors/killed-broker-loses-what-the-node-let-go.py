#!/usr/bin/env python3
"""A killed broker must be sent again all that it lost, also if that is more than the node keeps. CONTROL=1 has a larger store."""

from kit import *

post, sensor = fleet("post", "sensor")
broker, user = Mosquitto(), Consumer("user", "embermesh/1/#")
user.client.disconnect()
user.client.loop_stop()
broker.process.send_signal(signal.SIGUSR1)
need(lambda: os.path.exists("broker/mosquitto.db"), 5, "the save")
post.start(settings(1, 2, top=f"storage_bytes = {100_000_000 if CONTROL else 1_000_000}") + bridge())
sensor.start(settings(2, 1))
reports = Follower(sensor, "reports")
reading = {"to": 1, "class": "reading", "lifetime_s": 600, "text": "x" * 500, "receipt": True}
api(sensor, "/v1/batches", {"messages": [reading] * 1000})
need(lambda: len(reports.items) == 1000, 60, "the receipts")
stop(broker.process, signal.SIGKILL)
broker.start()
user = Consumer("user")
had = lambda: len({it["id"] for it in user.on("reading")})
until(lambda: had() == 1000, 20)
finish(had() == 1000, f"the consumer had {had()} of 1000 readings that were reported delivered")
