#!/usr/bin/env python3
"""Two posts that are apart each raise a rule's alert for one fire. An operator acknowledges the second. When they meet, it is
withdrawn at both, with its acknowledgement. CONTROL=1 acknowledges the first instead, which stays."""

from post_kit import *

one, two, sensor = fleet("post", "post", "sensor")
for node in one, two, sensor:
    node.start().follow("inbox")
one.has_met(2)
one.command("post", "add-rule", "t > 60").check_returncode()
need(until(lambda: "t > 60" in two.command("post", "rules").stdout, 40), "the rule was not shared")
time.sleep(2)
for here, away in (one, two), (two, one):
    away.kill(signal.SIGTERM)
    if here.process.poll() is not None:
        here.start()
    sensor.send(here.number, "reading", f"t=9{here.number}")
    [alert] = need(until(lambda here=here: alerts(here), 40), "no alert")
    if here is (one if CONTROL else two):
        here.call("/v1/post/alerts/acknowledge", {"through": alert["number"], "by": "Ana"})
        need(alerts(here)[0]["acknowledged"], "not acknowledged")
    time.sleep(2)
one.start()
time.sleep(35)
shown = {p.number: [(a["body"]["text"], a["acknowledged"]) for a in alerts(p)] for p in (one, two)}
finish(int(not all(any(acked for _, acked in it) for it in shown.values())), f"after the posts met: {shown}")
