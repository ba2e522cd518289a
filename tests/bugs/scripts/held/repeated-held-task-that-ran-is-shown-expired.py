#!/usr/bin/env python3
"""A post is restored whole to between a file's order and that of the task that waits for it. The task has run since. The
operator repeats both commands under their keys while the member is out of reach, and the lifetime ends. Nobody cancels
anything. The order must not show `expired` for that member (O1, O2, B57).

CONTROL=1 takes the copy just after the task's order, and the post shows `in_doubt`.
"""

from kit import *

wires, post, member = fleet(["post", "sensor"], [(1, 2)], settings={1: "battery_clock = true\n[post]"})
post.follow(), member.follow()
body = os.urandom(3000)
file = lambda: post.send_file("2", "v2", body)
task = lambda: post.command("group", "send", "2", "install", "--after", "v2", "--key", "i", "--lifetime", "30s")
file()
CONTROL and task()
post.kill(signal.SIGTERM), post.back_up(), post.start(), task(), wires.join(1, 2)
need(until(lambda: post.states("i") == {2: "delivered"}, 20), "the task did not run")
wires.cut(1, 2), post.restore(), post.start(), file(), task()
time.sleep(35), wires.join(1, 2), time.sleep(20)
finish(
    int(post.states("i") == {2: "expired"}), f"the member ran {member.texts()}, and the post shows {post.states('i')}"
)
