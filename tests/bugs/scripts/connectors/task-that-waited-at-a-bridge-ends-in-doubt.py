#!/usr/bin/env python3
"""A task expires at a bridge whose broker has no subscriber. Nobody has had it, so it must be reported `expired`.
CONTROL=1 has no broker."""

from kit import *

post, device = fleet("post", "post")
CONTROL or Mosquitto()
post.start(settings(1, 2))
device.start(settings(2, 1) + bridge())
reports = Follower(post, "reports")
need(lambda: post.status()["neighbours"], 20, "the device")
task = submit(post, 2, "task", "land", lifetime_s=10)
until(lambda: "expired" in reports.outcomes(task), 45)
finish(reports.outcomes(task)[-1:] == ["expired"], f"the issuer heard {reports.outcomes(task)}")
