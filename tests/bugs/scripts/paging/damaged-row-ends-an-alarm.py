#!/usr/bin/env python3
"""Damage takes an alarm's row of the queue. Its alert stays on the console, is never paged, and no fault shows.

CONTROL=1 leaves the disk alone.
"""

from pathlib import Path

from kit import *

is_up = False
pager = Pager(answer=lambda _: 200 if is_up else 503)
os.mkdir("post")
post, sensor = fleet("post", "sensor", settings={1: f'[post]\nfolder = "{FOLDER}/post"\n{WEBHOOK}'})
post.start().follow("inbox")
sensor.start().has_met()
sensor.send(1, "alert", "flames")
need(until(lambda: len(pager.tries) > 1, 60), "the alarm was not tried")
post.kill(signal.SIGTERM)
row = b'alarms ["Webhook"'
for log in need([log for log in Path("post").glob("*.log") if row in log.read_bytes()], "no row was saved"):
    if not CONTROL:
        log.write_bytes(bytes(len(row)).join(log.read_bytes().rsplit(row, 1)))
is_up = True
post.start()
until(lambda: pager.taken, 60)
verdict(not pager.taken, f"{len(alerts(post))} alerts had {len(pager.taken)} pages; the faults are {faults(post)}")
