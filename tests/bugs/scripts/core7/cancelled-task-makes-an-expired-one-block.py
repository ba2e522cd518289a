#!/usr/bin/env python3
"""A live task waits for one that expired long ago, for the whole lifetime of another that was cancelled. It never runs if the post burns.

Promises: B25 (passing an ended task needs no round trip: the device waits a little past the deadline), A5 and A10, B11 (losing one
node loses nothing), B106 (a cancellation frees the rest).
Trigger: no fault. A sensor is out of reach. Its post sends a short-lived task, a long-lived one, four more short-lived ones and then
the one that matters. The operator cancels the second. The short-lived ones expire, and are reported `overdue`. A minute later a truck
takes all that the post gives it to the sensor.
Expected: the sensor skips the rest and runs the last task at once, as it does if there is one short-lived task fewer (CONTROL=1).
Got: it waits for the first task until the cancelled one would have ended, which is a day, or until a further round trip to the post.
Cause: `OpenTasks::push` in crates/node/src/outbox/spans.rs merges a task into the span of a later, longer one, "since its own list
knows better". But a cancelled task is dropped with its list. The question that would close the first task is never written either:
with no route, `ask_about` in questions.rs adds none for an hour while the cancellation waits, and such a question has no mirror.
BURNS=1 destroys the post once the cancellation has its second copy, which is meant to be before the first task expires.
"""

import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from kit import CONTROL, finish, fleet, need, nodes, until

wires, post, truck, sensor = fleet(["post", "truck", "sensor"], [(1, 2), (2, 3)])
for node in nodes:
    node.follow()
wires.join(1, 2)
brief = post.send(3, "task", lifetime_s=15)
wrong = post.send(3, "task", lifetime_s=86400)
for _ in range(3 if CONTROL else 4):
    post.send(3, "task", lifetime_s=15)
live = post.send(3, "task", lifetime_s=86400)
time.sleep(3)
need(post.call(f"/v1/messages/{wrong}/cancel", b"") == {}, "the cancellation was refused")
if os.environ.get("BURNS"):
    need(until(lambda: post.call("/v1/status")["on_one_disk"] == 0, 30), "the truck did not take second copies")
    post.kill(signal.SIGKILL)
    time.sleep(60)
else:
    time.sleep(60)
    need(post.outcomes(brief) == ["overdue"], "the first task did not end")
    need(post.call("/v1/status")["on_one_disk"] == 0, "the truck did not take second copies")
wires.cut(1, 2)
wires.join(2, 3)
need(until(lambda: sensor.got(wrong, "skipped"), 60), "the cancellation did not come")
if until(lambda: sensor.got(live), 60):
    finish(0, "the live task ran")
trace = sensor.call(f"/v1/messages/{live}")
need(trace["state"] == "arrived", "the live task did not come")
finish(1, f"100 s after all earlier tasks ended, the live one is at its device and waits for {trace['waiting_for']}")
