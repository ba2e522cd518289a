#!/usr/bin/env python3
"""One publisher sends tasks over MQTT, and the post is restarted cleanly (SIGTERM). The broker stays up, and nobody else sends.
A task that comes as the post stops is refused as `in_doubt`, never runs, and is passed by all later ones.
CONTROL=1 kills the post instead, which refuses nothing."""

from kit import *

mosquitto("max_queued_messages 100000")
post, device = fleet(
    "post",
    "sensor",
    settings={1: '[post]\n[post.mqtt]\nbroker = "127.0.0.1:1883"\nmay_send = true\nmay_drop = ["report"]\n'},
)
post.start()
device.start().follow("inbox")
post.has_met()
app, asked, is_asking = Mqtt("app", "embermesh/1/reply"), [], True
time.sleep(3)


def ask():
    while is_asking:
        asked.append(key := f"k{len(asked)}")
        app.publish("embermesh/1/send", {"to": 2, "class": "task", "key": key, "text": key, "lifetime_s": 3000})
        time.sleep(0.02)


background(ask)
for _ in range(20):
    time.sleep(1.5)
    post.kill(signal.SIGKILL if CONTROL else signal.SIGTERM)
    post.start()
is_asking = False
need(until(lambda: {reply["key"] for _, reply in app.got} == set(asked), 60), "not all were answered")
need(until(lambda: asked[-1].encode() in device.bodies(), 40), "the last task did not come")
refused = {reply["key"]: reply["refused"]["cause"] for _, reply in app.got if "refused" in reply}
passed = [key for key in asked if key.encode() not in device.bodies()]
finish(
    int(bool(refused or passed)),
    f"20 restarts, {len(asked)} tasks: {len(refused)} refused ({set(refused.values())}), and {len(passed)} passed by later ones: {passed[:9]}",
)
