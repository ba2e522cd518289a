#!/usr/bin/env -S python3 -B
"""`trace` at one post says "expired: not delivered, and never will be" of an alert that another delivered. Kit: keys.

Post 2 delivers an alert for any post, and is cut off before its receipt leaves. After the lifetime the sensor asks
post 1, which truly answers that it never had the alert. In the control, the receipt gets through.

Promise: P5 ("`expired`: no post delivered it, and none will"; "One post cannot know that"), B43, C4.
Cause: node/src/core/inspect.rs:158-164 gives this post's own ledger as the message's fate, also in a flow for any post.
"""

import time

from kit import CONTROL, Node, Reader, enrol, finish, links, need, until

enrol("post", "post", "sensor")
links((2, 3))
first, second, sensor = (Node(number, [1, 2, 3]).start() for number in (1, 2, 3))
Reader(first)
inbox, reports = Reader(second, paused=True), Reader(sensor, "reports")
need(until(lambda: sensor.meets() == [2], 60), "the sensor did not meet post 2")
alert = sensor.send("any_post", "fire", "alert", lifetime_s=20, receipt=True)
need(until(lambda: second.call(f"/v1/messages/{alert}")[1]["state"] == "arrived", 10), "the alert did not arrive")
if not CONTROL:
    links()
inbox.paused = False
need(until(lambda: alert in inbox.ids(), 10), "post 2 did not deliver the alert")
need(until(lambda: reports.outcomes(alert), 40), "the sensor gave no report")

links((1, 3))
need(until(lambda: 1 in sensor.meets(), 60), "the sensor did not meet post 1")
time.sleep(25)
line = first.ask("trace", alert).splitlines()[0]
finish(int(" is expired" in line), f"post 2 delivered the alert, and trace at post 1 says: {line}")
