"""A post with 128 MiB has had 10,000 alerts of 2 kB and a day's tasks. Its application then stops while readings come.

The post must not abort, then or at its next start.
"""

import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from kit import Node, enrol, finish, need, until

MEMORY_BYTES, SENSORS, RATE = 128 << 20, range(11, 19), 1_000_000_000
enrol([(1, "post"), *((number, "sensor") for number in SENSORS)])
post = need(Node(1, [], "[post]", RATE).start(memory_bytes=MEMORY_BYTES), "the post did not start").follow("reports")
sensors = [need(Node(number, [1], "", RATE).start(), "a sensor did not start").follow("inbox") for number in SENSORS]


def check_post() -> None:
    if post.process.poll() is not None:
        finish(1, need([line for line in post.log().splitlines() if "memory alloc" in line], "the post died")[0])


def send(node: Node, kind: str, messages: list[tuple[int, str]]) -> None:
    batch = [{"to": to, "class": kind, "lifetime_s": 3600, "text": text} for to, text in messages]
    node.raw("/v1/batches", {"messages": batch})
    check_post()


alerts, position = 0, ""
while alerts < 10_000:
    for sensor in sensors:
        # A start allows it another burst of alerts.
        sensor.kill(signal.SIGTERM)
        need(sensor.start(), "a sensor did not start")
        send(sensor, "alert", [(1, os.urandom(1000).hex()) for _ in range(30)])
    while (page := post.call(f"/v1/inbox?{position}")) and position != f"from={page['next']}":
        alerts, position = alerts + len(page["entries"]), f"from={page['next']}"
for sent in range(0, 10_000, 400):
    send(post, "task", [(SENSORS[n % 8], "raise sample rate") for n in range(400)])
    until(lambda sent=sent: len(post.reports) >= sent, 10)
for sensor in 14 * sensors:
    send(sensor, "reading", [(1, f"temp_c={20 + n % 97 / 10} smoke={n % 13}") for n in range(5000)])
time.sleep(20)
check_post()
post.kill()
post.start(memory_bytes=MEMORY_BYTES)
time.sleep(10)
check_post()
unread = post.call("/v1/status")["inbox_unread"]
need(unread > 100_000, f"only {unread} readings came")
finish(0, f"after a restart the post has {unread} readings in {post.memory_mb('VmData')} MB")
