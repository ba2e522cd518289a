#!/usr/bin/env python3
"""A reading and then a task wait at an MQTT bridge for a subscriber. The task is cancelled, and its issuer must hear `expired`.
CONTROL=1 leaves out the reading."""

from kit import *

post, issuer = fleet("post", "post")
Mosquitto()
post.start(settings(1, 2) + bridge())
issuer.start(settings(2, 1))
reports = Follower(issuer, "reports")
if not CONTROL:
    submit(issuer, 1, "reading", "smoke=41")
    need(lambda: post.status()["inbox_unread"], 30, "the reading")
task = submit(issuer, 1, "task", "land")
need(lambda: post.status()["inbox_unread"] == 2 - CONTROL, 30, "the task")
time.sleep(3)
issuer.ask("cancel", task).returncode == 0 or unproven("the cancellation was refused")
until(lambda: "expired" in reports.outcomes(task), 35)
finish("expired" in reports.outcomes(task), f"its issuer heard {reports.outcomes(task)}")
