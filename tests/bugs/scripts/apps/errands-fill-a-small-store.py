#!/usr/bin/env python3
"""Tasks of a day's lifetime come over MQTT in bursts, while another sender also tasks the device, whose store is small.
The device runs and acknowledges each at once. CONTROL=1: no other sender."""

from kit import *

mosquitto("max_queued_messages 100000")
post, device = fleet(
    "post",
    "sensor",
    settings={
        1: '[post]\n[post.mqtt]\nbroker = "127.0.0.1:1883"\nmay_send = true\nmay_drop = ["report"]\n',
        2: f"storage_bytes = {os.environ.get('STORE', 131072)}\n",
    },
)
post.start(), device.start().follow("inbox"), post.has_met()
app = Mqtt("app", "embermesh/1/reply")
time.sleep(4)
busy = threading.Event()


def other():
    while not CONTROL:
        busy.wait()
        post.send(2, "task", "local", 86400)
        time.sleep(0.02)


background(other)
stuck = False
for burst in range(int(os.environ.get("BURSTS", 50))):
    busy.set()
    for n in range(60):
        app.publish(
            "embermesh/1/send",
            {"to": 2, "class": "task", "key": f"{burst}.{n}", "lifetime_s": 86400, "text": f"{burst}.{n}"},
        )
    need(until(lambda burst=burst: len(app.got) >= 60 * burst + 60, 30), "no replies")
    busy.clear()
    stuck = not until(lambda burst=burst: f"{burst}.59".encode() in device.bodies(), 60)
    burst % 5 == 0 and print(burst, round(now()), device.call("/v1/status")["store_use"], flush=True)
    if stuck:
        break
reading = device.call("/v1/messages", {"to": 1, "class": "reading", "lifetime_s": 60, "text": "x" * 300})
finish(
    int(stuck or "id" not in reading),
    f"stuck: {stuck} after {len(device.bodies())} tasks; refused {sum('refused' in r for _, r in app.got)}; a reading: {reading}; {device.call('/v1/status')['store_use']}",
)
