#!/usr/bin/env python3
"""A cancelled task is reported `in_doubt`, then `overdue`, and then nothing more, although its device is in reach.

Breaks B46 and api.md (after `overdue`, "another report follows when a path allows"), and B106 (a cancelled doubt ends
as `in_doubt`). A program that waits for `overdue` to settle waits for ever.

Steps: a post sends a task to a post whose MQTT consumer gets it and does not answer. It cancels the task.
CONTROL=1 lets the task end by its lifetime.

Cause: a doubted, cancelled message becomes `Told::GivenUp`, which is owed a warning and is forgotten once that is
given (crates/node/src/outbox/fate.rs:122-127, overdue.rs:71).

Kit: apps.
"""

from kit import CONTROL, Mqtt, finish, fleet, mosquitto, need, until

mosquitto()
consumer = Mqtt("consumer", "embermesh/2/task/+")
post, bridge = fleet("post", "post", settings={2: '[post.mqtt]\nbroker = "127.0.0.1:1883"'})
post.start().follow("reports"), bridge.start(), post.has_met()
task = post.send(2, "task", "photograph sector 7", lifetime_s=20)
need(until(lambda: consumer.got, 12), "the task was not published")
if not CONTROL:
    need(post.command("cancel", task).returncode == 0, "the cancellation was refused")
need(until(lambda: "in_doubt" in post.outcomes(task), 50), "the task was not reported in doubt")
until(lambda: "overdue" in post.outcomes(task), 25)
is_settled = until(lambda: post.outcomes(task)[-1] != "overdue", 75)
finish(0 if is_settled else 1, f"the task's reports were: {', '.join(post.outcomes(task))}")
