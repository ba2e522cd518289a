#!/usr/bin/env -S python3 -B
"""Post 2's keys are rotated, and the two decrees are published in one command, the revocation first. security.md: "Order and
repeats do not matter". A cancelled reading for any post, which no post has had and post 2 has yet to answer for, must end as
`expired`. No disk is lost. The control publishes the announcement first.
"""

from kit import *

enrol("post", "post", "sensor", "sensor")
links((3, 4))
one, two, sensor, mirror = (Node(number, [1, 2, 3, 4]).start() for number in (1, 2, 3, 4))
inboxes, reports = [Reader(one), Reader(two)], Reader(sensor, "reports")
need(until(sensor.meets, 30), "no neighbour")
reading = sensor.send("any_post", "smoke=41")
need(until(lambda: not sensor.status()["on_one_disk"], 40), "no second copy")
sensor.call(f"/v1/messages/{reading}/cancel", {})
mirror.burn()
time.sleep(5)
links((3, 4), (1, 3))
time.sleep(20)
must("rotate", "fleet", 2)
two.take_credentials()
for name in ["revoke-2-0", "announce-2-1"][:: -1 if CONTROL else 1]:
    sensor.publish(name)
    time.sleep(float(os.environ.get("GAP_S", 5)))
links((3, 4), (1, 3), (1, 2))
until(lambda: "expired" in reports.outcomes(reading), 120)
say(sensor.ask("trace", reading))
finish(int("expired" not in reports.outcomes(reading)), f"the reports are {reports.outcomes(reading)}")
