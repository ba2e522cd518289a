#!/usr/bin/env python3
"""A post with no battery clock that was off for the night raises no alert for a new fire in the morning.

E107, console.md: the next alert follows "a reading that does not meet the rule, and ten minutes with none that does".
Cause (picture/rules/spells.rs): bursts are merged by the post's time alone. That leaves out the night when the backlog comes before
the time off is confirmed, so the fires look seconds apart, though 16 cool readings lie between them.
The night is played with the documented clock_offset_file and age_s. CONTROL=1 gives the post a battery clock.
"""

from post_kit import *

NIGHT_S, FAULTS = 9 * 3600, '[faults]\nclock_offset_file = "clock"\n'
settings = {
    1: f"battery_clock = {json.dumps(CONTROL)}\n[post]\n{FAULTS}",
    2: f"battery_clock = {os.environ.get('SENSOR_BATTERY', 'false')}\n{FAULTS}",
}
post, sensor = fleet("post", "sensor", settings=settings)
reboot(post, 0).start().follow("inbox").command("post", "add-rule", "temp_c > 60").check_returncode()
reboot(sensor, 0).start().has_met()
sensor.send("any_post", "reading", "temp_c=70")
first = need(until(lambda: alerts(post), 30), "the first fire raised no alert")
post.call("/v1/post/alerts/acknowledge", {"through": first[0]["number"]})
time.sleep(5)
post.kill(signal.SIGTERM), sensor.kill(signal.SIGTERM)
reboot(sensor, NIGHT_S).start()
for half_hours in range(16, 0, -1):
    sensor.send("any_post", "reading", "temp_c=15", age_s=half_hours * 1800)
sensor.send("any_post", "reading", "temp_c=200")
reboot(post, NIGHT_S if CONTROL else 0).start()
need(until(lambda: len(post.bodies()) == 18, 60), "the backlog did not come")
time.sleep(20)
sensor.send("any_post", "reading", "temp_c=300")
need(until(lambda: len(post.bodies()) == 19, 60), "the last reading did not come")
time.sleep(5)
shown = [(it["body"]["text"], it["acknowledged"], round(it["raised_s_ago"])) for it in alerts(post)]
finish(len(shown) != 2, f"(alert, acknowledged, seconds ago): {shown}")
