#!/usr/bin/env python3
"""A task waits for room in a gateway's spool, its node restarts, and the task ends. Nobody has had it, so it must be reported `expired`.
CONTROL=1 leaves out the restart."""

from kit import *

post, edge = fleet("post", "truck")
post.start(settings(1, 2))
edge.start(settings(2, 1))
reports = Follower(post, "reports")
Gateway("gateway", edge, listens(top="spool_bytes = 1000000\nmax_bundle_bytes = 65536"))
for _ in range(3):
    submit(post, 2, "task", "x" * 60_000)
need(lambda: edge.status()["inbox_unread"] == 3, 30, "a full spool")
task = submit(post, 2, "task", "land", lifetime_s=15)
need(lambda: edge.status()["inbox_unread"] == 4, 10, "the task")
time.sleep(2)
if not CONTROL:
    stop(edge.process)
    edge.start(settings(2, 1))
until(lambda: {"expired", "in_doubt"} & set(reports.outcomes(task)), 60)
finish(reports.outcomes(task)[-1:] == ["expired"], f"the issuer heard {reports.outcomes(task)}")
