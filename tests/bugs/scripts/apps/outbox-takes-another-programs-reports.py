#!/usr/bin/env python3
"""With two sensor programs on one node, one's `Outbox` acknowledges the other's reports, which it then never hears.

Breaks A3 (the source gets an expiry report), and `Outbox`'s word that it passes each report to `on_report`.

Steps: two programs have an `Outbox` each, with files of their own. No post is in reach. One sends 20 readings and
ends. They expire, and it starts again. (While both run, fewer are lost.) CONTROL=1 leaves out the other, idle program.

Cause: each `Outbox` reads the reports with no name, and cannot be given one or told not to
(clients/python/embermesh/outbox.py:75). The node takes the two for one owner, so neither is refused. Each read also
displaces the other's, so both spin.

Kit: apps.
"""

import time

from kit import CONTROL, finish, fleet, need, text_of, until

SENDER = """
import embermesh
outbox = embermesh.Outbox("smoke.db", on_report=lambda report: print(report.id, report.outcome))
"""

_, sensor = fleet("post", "sensor")
sensor.start()
if not CONTROL:
    sensor.program("import embermesh; embermesh.Outbox('wind.db'); input()", "other")
vantage = sensor.call("/v1/reports/watch")["next"]
sensor.program(SENDER + "for _ in range(20): outbox.send('smoke=41', lifetime_s=8)", "sender")


def all_expired():
    expired = {it["id"] for it in sensor.call(f"/v1/reports/watch?from={vantage}")["items"]}
    return len(expired) == 20 and expired


expired = need(until(all_expired, 80), "the readings did not all expire")
time.sleep(3)
sensor.program(SENDER + "input()", "sender")
until(lambda: text_of("sender.out").count("expired") >= 20, 15)
heard = sum(f"{it} expired" in text_of("sender.out") for it in expired)
finish(int(heard < 20), f"20 readings expired; their sender heard of {heard}")
