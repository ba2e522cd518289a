#!/usr/bin/env python3
"""Post 1 runs PREVIOUS, and post 2 is upgraded. An alert at 61 is acknowledged at post 1, and post 2, which is apart, raises one
at 340. Once they join, that one must still wait at post 2, and the posts must fall quiet. A rule with a gap is added meanwhile.
When post 1 is upgraded too, it must have both alerts and both rules, and its history."""

import kit
from post_kit import *

NEW, kit.BINARY = kit.BINARY, os.environ["PREVIOUS"]
OLD = kit.BINARY
one, two, sensor = fleet("post", "post", "sensor")


def start(node, binary):
    kit.BINARY = binary
    node.start()


def shown(post):
    return sorted((it["body"]["text"].split()[2], it["acknowledged"]) for it in alerts(post))


def sent_bytes():
    with open("/proc/net/dev") as file:
        return next(int(line.split()[1]) for line in file if line.strip().startswith("lo:"))


for node in one, two, sensor:
    start(node, OLD)
    node.follow("inbox")
one.command("post", "add-rule", "t > 60").check_returncode()
need(until(lambda: "t > 60" in two.command("post", "rules").stdout, 40), "the rule was not shared")
two.kill(signal.SIGTERM)
sensor.send(1, "reading", "t=61")
need(until(lambda: alerts(one), 30), "no first alert")
one.call("/v1/post/alerts/acknowledge", {"through": alerts(one)[0]["number"]})
need(shown(one) == [("61", True)], "it was not acknowledged")
one.kill(signal.SIGTERM)
start(two, NEW)
sensor.send(2, "reading", "t=340")
need(until(lambda: alerts(two), 40), "no second alert")
two.command("post", "add-rule", "co > 5 gap 45m").check_returncode()
start(one, OLD)
need(until(lambda: ("61", True) in shown(two), 60), "the posts did not join")
time.sleep(15)
before = sent_bytes()
time.sleep(20)
rate, meanwhile = (sent_bytes() - before) // 20, [shown(one), shown(two)]
one.kill(signal.SIGTERM)
start(one, NEW)
both = [("340", False), ("61", True)]
until(lambda: shown(one) == both, 40)
has_rule, rows = "gap 45m" in one.command("post", "rules").stdout, len(history(one))
is_right = meanwhile[1] == shown(one) == shown(two) == both and has_rule and rows == 2 and rate < 2000
finish(int(not is_right), f"{rate} bytes/s and {meanwhile}; then {shown(one)}, the rule: {has_rule}, {rows} rows")
