#!/usr/bin/env python3
"""A task with a lifetime of 40 s waits for a file. Its post, which has no battery clock, is off for 60 s and comes back
with a new data disk and its old folder. The member stayed up and has the true time. The task must not run (B70, B112, O12).

CONTROL=1 keeps the disk. With AHEAD=1 the lifetime is an hour and the clock comes back a day ahead, and the task must run.
"""

from kit import *

AHEAD = os.environ.get("AHEAD") == "1"
wires, post, member = fleet(
    ["post", "sensor"], [(1, 2)], settings={1: "battery_clock = false\n[post]", 2: "battery_clock = true"}
)
post.follow(), wires.join(1, 2), time.sleep(6)
post.send_file("2", "v2", os.urandom(3000), "--lifetime", "1d")
post.command(
    "group", "send", "2", "install", "--after", "v2", "--key", "install", "--lifetime", "1h" if AHEAD else "40s"
)
ordered = now()
need(post.states("install") == {2: "held"}, "the task is not held")
time.sleep(3), post.kill(signal.SIGTERM)
CONTROL or post.wipe()
time.sleep(0 if AHEAD else 60), post.reboot(90_000 if AHEAD else -60)
post.start(), time.sleep(5), member.follow(), time.sleep(3)
post.command("group", "send", "2", "--file", f"{FOLDER}/v2.bin", "--key", "v2", "--lifetime", "1d")
until(member.texts, 45)
finish(
    int(bool(member.texts()) != AHEAD),
    f"{now() - ordered:.0f} s after the order, the member ran {member.texts()}: {post.states('install')}",
)
