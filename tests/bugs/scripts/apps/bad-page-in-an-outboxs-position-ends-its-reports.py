#!/usr/bin/env python3
"""A bad page in outbox.db.reports stops the Outbox from reading reports for good, while it stays their owner.

first-programs.md: "A page of the programs' disk goes bad: The messages on that page are lost ... The others are sent"; A3:
the source gets its reports. Unread reports end in the refusal `reports_unread` of all readings (B109).
Cause (reporting.py, bookmark.py): zeros are presented as a position and refused for ever; other bytes raise a UnicodeDecodeError
that ends the thread. CONTROL=1 leaves the file alone.
"""

from kit import *

SENSOR = """
import time
from embermesh import Outbox
Outbox("outbox.db", on_report=lambda report: print(report.outcome)).alert("fire")
time.sleep(12)
"""
post, sensor = fleet("post", "sensor")
post.start().follow("inbox"), sensor.start().has_met()
sensor.program(SENSOR, "first").wait()
need("delivered" in text_of("first.out"), "no first report")
if not CONTROL:
    with open("outbox.db.reports", "r+b") as file:
        file.write(bytes(os.path.getsize("outbox.db.reports")))
for _ in range(2):
    sensor.program(SENSOR).wait()
heard = text_of("program.out").split()
finish(
    len(heard) < 2,
    f"{len(post.bodies()) - 1} more alerts were delivered; on_report heard {heard}; {text_of('program.err')[:90]!r}",
)
