"""A truck takes two tasks from the post, which then loses its disk. One runs, and one expires on the way.

The post must report both. HOW=restored gives it a copy of its disk from before the tasks, in place of an empty one.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from kit import finish, fleet, need, until

wires, post, truck, sensor = fleet(["post", "truck", "sensor"], [(1, 2), (2, 3)])
sensor.follow()
post.kill()
post.back_up()
post.start()
wires.join(1, 2)
time.sleep(5)
short, long = (post.send(3, "task", size=5000, lifetime_s=seconds) for seconds in (20, 3600))
# A carrier is given a second copy only after 12 s.
need(until(lambda: 2 in post.call(f"/v1/messages/{long}")["copies_on"], 19), "the truck took no copy")
wires.cut(1, 2)
post.restore() if os.environ.get("HOW") == "restored" else post.wipe()
post.start()
post.follow()
time.sleep(20)
wires.join(2, 3)
need(until(lambda: sensor.got(long), 60), "the long task did not run")
time.sleep(5)
wires.join(1, 2)
until(lambda: "expired" in post.outcomes(short) and "delivered" in post.outcomes(long), 90)
finals = {it["id"]: it["outcome"] for it in post.reports if it["outcome"] != "overdue"}
finish(int(finals != {short: "expired", long: "delivered"}), f"final reports: {finals}")
