#!/usr/bin/env python3
"""If a post's very first start was before its clock was set, all readings from before that start get one date, and their fires one alert.

E106, E107; clock.rs: "The post's time, which a jammed GPS cannot move".
Cause (clock.rs): a Moment is unsigned, counts by the wall clock of the first start, and `minus` stops at zero.
CONTROL=1 starts the post in 2000 and not in 1970.
"""

from post_kit import *

post, sensor = fleet(
    "post", "sensor", settings={1: 'battery_clock = false\n[post]\n[faults]\nclock_offset_file = "clock"\n'}
)
reboot(post, (946_684_800 if CONTROL else 60) - time.time()).start().follow("inbox")
post.command("post", "add-rule", "temp_c > 60").check_returncode()
sensor.start().has_met()
for hours in range(12, 0, -1):
    sensor.send("any_post", "reading", f"hours={hours} temp_c={95 if hours in (11, 2) else 20}", age_s=hours * 3600)
need(until(lambda: len(history(post, "--last", "1d", "--field", "hours")) == 12, 60), "no history")
points = post.call("/v1/post/history?node=2&span_s=86400")["fields"]["hours"]
errors = [round(it["min"] - it["s_ago"] / 3600) for it in points]
finish(
    any(errors), f"the readings' dates are late by {sorted(errors)} hours; two fires gave {len(alerts(post))} alerts"
)
