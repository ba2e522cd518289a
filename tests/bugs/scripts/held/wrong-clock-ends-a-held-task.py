#!/usr/bin/env python3
"""A task with an hour's lifetime waits for a file. Post and member lose power for a moment, and both clocks come back two
hours ahead. The operator orders a second task after the same file. Then the clocks are put right, and a truck that
stayed up comes by. The first task is a minute old, and must run before the second (B67, B104, O12).

CONTROL=1 leaves out the second order.
"""

from kit import *

B = "battery_clock = true\n"
wires, post, member, truck = fleet(
    ["post", "sensor", "truck"], [(1, 2), (1, 3)], settings={1: B + "[post]", 2: B, 3: B}
)
post.follow(), member.follow()
wires.join(1, 2), wires.join(1, 3), time.sleep(6), wires.cut(1, 2), wires.cut(1, 3)
post.send_file("2", "v2", os.urandom(3000), "--lifetime", "1d")
post.command("group", "send", "2", "verify", "--after", "v2", "--key", "verify", "--lifetime", "1h")
need(post.states("verify") == {2: "held"}, "the task is not held")
post.kill(), member.kill(), post.reboot(7200), member.reboot(7200), post.start(), member.start()
wires.join(1, 2)
need(until(lambda: post.states("v2") == {2: "delivered"}, 60), "the file did not come")
if not CONTROL:
    post.command("group", "send", "2", "install", "--after", "v2", "--key", "install", "--lifetime", "1h")
time.sleep(10)
if not CONTROL:
    verify = post.call("/v1/post/orders/verify")["members"][0]["id"]
    said = lambda: post.command("group", "state", "install", "--missing").stdout
    need(until(lambda: verify in said(), 30), f"the blocker is not named: {said()}")
for node in (post, member):
    with open(f"{node.folder}/clock", "w") as file:
        file.write("0")
wires.join(1, 3)
until(lambda: b"verify" in member.texts(), 60), time.sleep(2)
finish(
    int(b"verify" not in member.texts()),
    f"after {now():.0f} s the member ran {member.texts()}; verify is {post.states('verify')}",
)
