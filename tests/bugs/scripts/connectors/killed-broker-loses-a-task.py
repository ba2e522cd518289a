#!/usr/bin/env python3
"""A task is reported `delivered` while its consumer is away, and the broker is killed. The consumer must get it.
HOW=late: the broker is off until the task's lifetime is over. HOW=folder: the post's copies are lost too.
CONTROL=1 stops the broker in good order."""

from kit import *

HOW = os.environ.get("HOW", "late")
post, issuer = fleet("post", "post")
broker = Mosquitto()
user = Consumer("user", "embermesh/1/#")
user.client.disconnect()
user.client.loop_stop()
broker.process.send_signal(signal.SIGUSR1)
post.start(settings(1, 2) + bridge())
issuer.start(settings(2, 1))
reports = Follower(issuer, "reports")
need(lambda: post.status()["neighbours"], 30, "the meeting")
task = submit(issuer, 1, "task", "land", lifetime_s=10 if HOW == "late" else 600)
need(lambda: reports.outcomes(task) == ["delivered"], 8, "the receipt")
stop(broker.process, signal.SIGTERM if CONTROL else signal.SIGKILL)
if HOW == "late":
    time.sleep(11)
else:
    stop(post.process)
    sh(f"rm -r {post.folder}/post/mqtt-*")
    post.start(settings(1, 2) + bridge())
broker.start()
user = Consumer("user")
until(lambda: user.on("task"), 15)
finish(bool(user.on("task")), f"the issuer heard {reports.outcomes(task)}, and the consumer has {user.got}")
