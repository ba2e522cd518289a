#!/usr/bin/env python3
"""bridges.md: after a crash, a batch's tasks go before any other, and "their lifetimes then count from before the crash".
A task whose lifetime ended while the post was down is instead sent with a whole new one, and runs after a newer task.
CONTROL=1 restarts the post within the lifetime."""

from gate import *

mosquitto()
gate = Gate()
post, device = fleet("post", "sensor", settings={1: BRIDGE})
post.start()
device.start().follow("inbox")
post.has_met()
replies = Mqtt("app", "embermesh/1/reply")
time.sleep(4)
gate.is_stalled, asked = True, now()
replies.publish("embermesh/1/send", {"to": 2, "class": "task", "key": "k", "lifetime_s": 15, "text": "open"})
need(until(lambda: b"/mark/" in gate.held, 10), "the post did not take the request")
time.sleep(1)
gate.is_open = False
post.kill()
time.sleep(0 if CONTROL else 20)
post.start().send(2, "task", "close")
need(until(lambda: b"close" in device.bodies(), 30), "the newer task did not come")
gate.is_stalled, gate.is_open = False, True
need(until(lambda: replies.got, 40), "no reply")
time.sleep(8)
finish(
    int(device.bodies()[-1] == b"open"),
    f"served, with seconds since the request: {[(e.get('body'), round(e['at'] - asked)) for e in device.entries]}",
)
