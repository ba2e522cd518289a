#!/usr/bin/env python3
"""A post that restarts publishes a file from its start, though the consumer has acknowledged most of it.

Steps: the consumer acknowledges the first half of a file, and the post is stopped and started. The consumer then
acknowledges every part that comes. CONTROL=1 leaves out the restart.

Cause: the acknowledged ranges are only in memory (`had`, in crates/post/src/mqtt/acks.rs).

Kit: apps.
"""

import os
import signal
import time
from pathlib import Path

from kit import CONTROL, Mqtt, finish, fleet, mosquitto, need, until

SIZE = 3_000_000
wanted, had, again = SIZE // 2, [], []


def take(client, topic, part):
    if "end" in part and part["end"] <= wanted:
        (again if wanted == SIZE else had).append(part)
        client.acknowledge(topic, part)


mosquitto()
post, drone = fleet("post", "drone", settings={1: '[post.mqtt]\nbroker = "127.0.0.1:1883"\n'})
consumer = Mqtt("consumer", "embermesh/1/bulk/+", take=take)
post.start(), drone.start().follow("reports").has_met()
Path("video.bin").write_bytes(os.urandom(SIZE))
file = need(drone.command("send", "--to", 1, "--receipt", "--file", "video.bin").stdout.strip(), "the file was refused")
need(until(lambda: any(part.get("end", 0) > wanted for _, part in consumer.got), 60), "half the file did not come")
time.sleep(3)
CONTROL or post.kill(signal.SIGTERM)
wanted, reached = SIZE, max(part["end"] for part in had)
CONTROL or post.start()
need(until(lambda: "delivered" in drone.outcomes(file), 120), "the file was not delivered")
resumed = min(part["offset"] for part in again)
finish(int(resumed == 0), f"the consumer had acknowledged {reached} bytes, and the post went on from byte {resumed}")
