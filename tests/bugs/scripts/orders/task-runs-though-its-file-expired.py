#!/usr/bin/env python3
"""A file expires on its way to a member, which reads several later files, with expired ones between them. A task that waits for
the first file must not run. With OLD, the task is ordered with the file, and the member runs that release until the end. Without,
the task is ordered last. CONTROL=1 sends fewer later files.

Promise: docs/groups.md: "If a member's file expires, that member's task expires too."
"""

from pathlib import Path

from kit import *

old = os.environ.get("OLD")
enrol("post", "sensor", binary=old)
post, sensor = Node(1, [2], rest="[post]").start(), Node(2, [1], binary=old).start()
inbox, reports = Reader(sensor), Reader(post, "reports")


def send_file(key, lifetime):
    Path(key).write_bytes(os.urandom(16_000))
    must("group", "send", "2", "--file", key, "--key", key, "--lifetime", lifetime, "-s", post.socket)


def send_task():
    say(post.ask("group", "send", "2", "install", "--after", "v", "--key", "install").strip())


def state(key):
    return post.call(f"/v1/post/orders/{key}")[1]["members"][0]["state"]


need(until(post.meets, 30), "they never met")
time.sleep(2)
links()
send_file("v", "5s")
if old:
    send_task()
for key in "a" if CONTROL else "abcd":
    send_file(key, "1h")
    send_file(f"not-{key}", "5s")
time.sleep(8)
links((1, 2))
need(until(lambda: state("v") == state(f"not-{key}") == "expired", 60), f"the file is {state('v')}")
for key in "yz":
    time.sleep(3)
    send_file(key, "1h")
    need(until(lambda key=key: state(key) == "delivered", 60), f"{key} is {state(key)}")
if old:
    sensor.stop(signal.SIGKILL).binary = None
    sensor.start()
else:
    send_task()
need(until(lambda: state("install") in ("expired", "refused", "delivered"), 90), f"the task is {state('install')}")
ran = any(item.get("body") == b"install" for item in inbox.items)
finish(int(ran), f"the file is {state('v')}, and the task is {state('install')}")
