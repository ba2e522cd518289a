#!/usr/bin/env python3
"""An MQTT task is accepted and runs. The post dies at once and loses its node's disk, but keeps its folder. It starts after the
task's lifetime. The publisher repeats the request under its key, as the manual tells one that has missed the reply. It runs again.
CONTROL=1: the post starts within the lifetime."""

from kit import *

mosquitto("set_tcp_nodelay true")
post, device = fleet(
    "post", "sensor", settings={1: '[post]\n[post.mqtt]\nbroker = "127.0.0.1:1883"\nmay_send = true\n'}
)
post.start(), device.start().follow("inbox"), post.has_met()
# The post dies as the 20th reply comes, before its folder has been saved again. That is a race, so one run in a few misses it.
app = Mqtt("app", "embermesh/1/reply", take=lambda app, *_: len(app.got) == 20 and post.process.kill())
time.sleep(4)
requests = [{"to": 2, "class": "task", "key": f"k{n}", "lifetime_s": 15, "text": f"k{n}"} for n in range(200)]
for request in requests:
    app.publish("embermesh/1/send", request)
need(until(lambda: len(app.got) >= 20, 20), "no replies")
post.wipe()
time.sleep(0 if CONTROL else 18)
post.start().has_met()
time.sleep(8)
before, first = len(app.got), {}
for _, reply in app.got:
    first.setdefault(reply["key"], reply.get("id") or reply["refused"]["cause"])
accepted = [request for request in requests if first.get(request["key"], "").startswith("1-")]
for request in accepted:
    app.publish("embermesh/1/send", request)
need(until(lambda: len(app.got) >= before + len(accepted), 30), "no reply")
twice = lambda: sorted({body.decode() for body in device.bodies() if device.bodies().count(body) > 1})
until(twice, 25), time.sleep(2)
replies = [r.get("id") or r["refused"]["cause"] for _, r in app.got if r["key"] in twice()[:1]]
finish(int(bool(twice())), f"ran twice: {twice()}; the replies for the first of them: {replies}")
