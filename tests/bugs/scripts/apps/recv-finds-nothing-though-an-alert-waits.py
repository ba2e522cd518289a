#!/usr/bin/env python3
"""At a post, `recv --wait 20s` ends at once, with status 0 and no output, although an alert is in the inbox.

Breaks C27 and `--wait` ("how long to wait if there is nothing yet"). No fault is injected.

Steps: post 1 is read now and then with `recv`, and post 2 has an application. A sensor sends 3,500 readings to
any post, which reach post 1, and go on to post 2 once post 1 counts as stalled. The sensor then sends post 1 an alert.
CONTROL=1 sends the readings to post 2 by its number.

Cause: the node returns an empty page for each page's worth of entries that another post has delivered
(crates/node/src/inbox/desk/serve.rs:182), and `recv` takes an empty page for an empty inbox, and for the end of its
wait (crates/cli/src/reader.rs:147-183).

Kit: apps.
"""

import time

from kit import CONTROL, finish, fleet, need, now, until

READINGS = 3500

near, far, sensor = fleet("post", "post", "sensor", links=[(1, 2), (1, 3)])
near.start(), far.start().follow("inbox"), sensor.start(), near.has_met(2)
need(near.command("recv").returncode == 0, "recv failed")
reading = {"to": 2 if CONTROL else "any_post", "class": "reading", "lifetime_s": 3600, "text": "smoke=4"}
for _ in range(READINGS // 100):
    sensor.call("/v1/batches", {"messages": [reading] * 100})
    time.sleep(0.1)
need(until(lambda: len(far.entries) == READINGS, 150), f"post 2 got only {len(far.entries)} readings")
time.sleep(5)
alert = sensor.send(1, "alert", "flames in sector 7")
need(until(lambda: near.call("/v1/post/alerts")["alerts"], 30), "the alert did not reach post 1")
time.sleep(2)

began = now()
recv = near.command("recv", "--wait", "20s")
said = f"after {now() - began:.1f} s, recv ended with status {recv.returncode}, having printed {recv.stdout[-80:]!r}"
finish(int(alert not in recv.stdout), said)
