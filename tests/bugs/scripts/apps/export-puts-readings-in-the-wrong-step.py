#!/usr/bin/env python3
"""`post history --step 90m` puts readings in the row before their own, though the post has every single reading.

E106; --help: "Sum up the readings of each such time"; a row's time is when its stretch began.
Cause (archive/database/series.rs): with any step of an hour or more, a past hour is added whole at the hour's beginning,
even if the step is no multiple of an hour and ends within that hour. CONTROL=1 uses --step 2h.
"""

from datetime import datetime

from post_kit import *

step_s = 7200 if CONTROL else 5400
post, sensor = fleet("post", "sensor")
post.start().follow("inbox"), sensor.start().has_met()
for index in range(72):
    sensor.send(1, "reading", f"temp_c={index}", age_s=(72 - index) * 600 + time.time() % 600 - 300)
need(until(lambda: len(history(post, "--last", "1d")) == 72, 40), "not all readings came")
date = lambda row: datetime.fromisoformat(row[2]).timestamp()
singles, wrong = history(post, "--last", "1d"), []
rows = history(post, "--last", "1d", "--step", f"{step_s}s")
for row in rows:
    true = [float(it[6]) for it in singles if 0 <= date(it) - date(row) < step_s]
    if (int(row[3]), float(row[6])) != (len(true), max(true, default=None)):
        wrong.append(
            f"{row[2]} has count {row[3]} and max {row[6]}, and should have {len(true)} and {max(true, default=None)}"
        )
finish(bool(wrong), f"{len(wrong)} of {len(rows)} rows are wrong: {wrong[1:2]}")
