#!/usr/bin/env python3
"""A booked reading is delivered. Its post and its source both lose their disks, and meet. A mirror gives the source its
copy back, and the application retries the booking. After a blackout with no battery it must not come again.

CONTROL=1 leaves out the retry.
"""

from kit import *

settings = dict.fromkeys((1, 2, 3), "battery_clock = false")
wires, post, source, mirror = fleet(["post", "sensor", "sensor"], [(1, 2), (2, 3)], settings=settings)
owes = lambda node: any(it["class"] == "reading" and it["messages"] for it in node.call("/v1/status")["owed"])
served = lambda id: [it["kind"] for it in post.entries if it["id"] == id]
post.follow("inbox"), wires.join(2, 3)
message = {"to": 1, "class": "reading", "text": "smoke=9"}
booked = source.call("/v1/bookings", {"messages": [message]})["results"][0]
message |= {"booking": booked["booking"], "lifetime_s": 86400}
reading = source.call("/v1/messages", message)["id"]
need(until(lambda: owes(mirror), 60), "no mirror")
wires.cut(2, 3), wires.join(1, 2)
need(until(lambda: post.got(reading) and not owes(source), 60), "not delivered")
for node in post, source:
    node.wipe()
post.start(), source.start()
need(until(lambda: source.call("/v1/status")["neighbours"], 60), "no meeting")
time.sleep(8)
wires.cut(1, 2), wires.join(2, 3)
need(until(lambda: owes(source), 90), "the copy did not come back")
CONTROL or print("retry:", source.call("/v1/messages", message))
fresh = source.send(1, "reading")
time.sleep(3)
wires.cut(2, 3)
for node in post, source:
    node.kill(), node.reboot(60 - time.time()), node.start()
wires.join(1, 2)
until(lambda: served(reading).count("message") > 1, 70)
doubts = post.call("/v1/status")["in_doubt"]
finish(
    int(served(reading).count("message") > 1),
    f"served as {served(reading)}; a fresh one as {served(fresh)}; {doubts} in doubt",
)
