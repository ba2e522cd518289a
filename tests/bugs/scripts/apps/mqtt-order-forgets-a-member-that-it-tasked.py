#!/usr/bin/env python3
"""The post crashes while an MQTT order waits for its broker. Its next start sends the tasks. The operator then takes a member
out of the group, and the broker comes back. The order is accepted without that member, so cancelling it leaves its task to run.
CONTROL=1 leaves the group as it was."""

from gate import *

mosquitto()
gate = Gate()
post, two, three = fleet("post", "sensor", "sensor", settings={1: BRIDGE})
post.start()
post.command("group", "set", "crew", "2,3").check_returncode()
replies = Mqtt("app", "embermesh/1/reply")
time.sleep(4)
gate.is_stalled = True
replies.publish("embermesh/1/send", {"group": "crew", "key": "burn", "lifetime_s": 600, "text": "light the backfire"})
need(until(lambda: b"/mark/" in gate.held, 10), "the post did not take the order")
time.sleep(1)
gate.is_open = False
post.kill()
post.start()
if not CONTROL:
    post.command("group", "set", "crew", "2").check_returncode()
gate.is_stalled, gate.is_open = False, True
need(until(lambda: replies.got, 40), "no reply")
print("reply:", replies.got[0][1])
cancel = post.command("group", "cancel", "burn")
print(cancel.stdout, cancel.stderr)
need(cancel.returncode == 0, "the order was not cancelled")
for device in two, three:
    device.start().follow("inbox")
post.has_met(2)
time.sleep(15)
ran = {d.number: d.bodies() for d in (two, three) if d.bodies()}
finish(int(bool(ran)), f"devices that were switched on after the cancellation were served: {ran}")
