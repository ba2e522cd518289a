"""A sensor has been upgraded, and its only neighbour has not. It has unread reports, and then loses its disk.

All the final ones must come back from the neighbour, although one is an `expired` that names posts. $RELEASED is 0.6.0.
"""

import os
import signal
import sys
import time

sys.dont_write_bytecode = True
import kit
from kit import finish, fleet, need, until

upgraded, kit.BINARY = kit.BINARY, os.environ["RELEASED"]
wires, post, relay, sensor = fleet(["post", "sensor", "sensor"], [(1, 2), (2, 3)])
post.follow()
sensor.kill(signal.SIGTERM)
kit.BINARY = upgraded
sensor.start()


def unread() -> dict[str, tuple[str, list[int] | None]]:
    return {it["id"]: (it["outcome"], it.get("posts")) for it in sensor.call("/v1/reports")["reports"]}


wires.join(1, 2)
wires.join(2, 3)
time.sleep(8)
wires.cut(1, 2)
short = sensor.send("any_post", "reading", lifetime_s=30)
need(until(lambda: 2 in sensor.call(f"/v1/messages/{short}")["copies_on"], 29), "the neighbour took no copy")
need(until(lambda: short in unread(), 60), "it was not overdue")
time.sleep(8)
wires.join(1, 2)
need(until(lambda: unread()[short] == ("expired", [1]), 90), "it did not expire")
expected = {short: ("expired", [1])} | {sensor.send(1, "reading"): ("delivered", None) for _ in range(3)}
need(until(lambda: unread() == expected, 60), "the readings were not delivered")
time.sleep(30)
sensor.wipe()
sensor.start()
finish(int(not until(lambda: unread() == expected, 60)), f"after the loss: {list(unread().values())}")
