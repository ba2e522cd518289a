#!/usr/bin/env python3
"""Post 2 has no battery clock. It gets a hot reading and loses power, and post 1 then adds a rule. When post 2 is back, that
reading must raise no alert. With AFTER=1 the reading is sent after the rule, while post 1 is off, and must raise one.

After a reboot, a reading's age is cut down to its lifetime, so it seemed younger than the rule. CONTROL=1 restarts post 2 with no reboot."""

from post_kit import *

AFTER, FAULTS = os.environ.get("AFTER") == "1", '[faults]\nclock_offset_file = "clock"\n'
settings = {n: f"battery_clock = false\n{'[post]' if n < 3 else ''}\n{FAULTS}" for n in (1, 2, 3)}
one, two, sensor = fleet("post", "post", "sensor", settings=settings)
for node in one, two, sensor:
    reboot(node, 0).start().follow("inbox")
one.has_met(2)
time.sleep(5)


def add_rule():
    time.sleep(10)
    one.command("post", "add-rule", "t > 60").check_returncode()


if AFTER:
    two.kill()
    add_rule()
    one.kill()
    two.start()
    time.sleep(10)
id = sensor.send(2, "reading", "t=95", lifetime_s=3600 if AFTER else 8)
need(until(lambda: any(it["id"] == id for it in two.entries), 30), "the reading did not come")
time.sleep(3)
two.kill()
one.start() if AFTER else add_rule()
time.sleep(15)
(two if CONTROL else reboot(two, -30)).start()
need(until(lambda: "t > 60" in two.command("post", "rules").stdout, 40), "the rule was not shared")
time.sleep(45)
shown = [len(alerts(post)) for post in (one, two)]
finish(int(shown != [AFTER] * 2), f"a reading from {'after' if AFTER else 'before'} the rule; alerts: {shown}")
