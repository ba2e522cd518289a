#!/usr/bin/env python3
"""The order "burn 2" is booked. An MQTT order "burn" for an unknown group is then refused as `in_doubt`, with no crash.
CONTROL=1 calls the booked order "burn-2"."""

from kit import *

mosquitto()
post, _ = fleet("post", "sensor", settings={1: '[post]\n[post.mqtt]\nbroker = "127.0.0.1:1883"\nmay_send = true\n'})
post.start()
app = Mqtt("app", "embermesh/1/reply")
time.sleep(4)
post.call(
    "/v1/post/bookings", {"members": [2], "key": "burn-2" if CONTROL else "burn 2", "lifetime_s": 60, "text": "x"}
)["bookings"]
app.publish("embermesh/1/send", {"group": "typo", "key": "burn", "lifetime_s": 60, "text": "y"})
refusal = need(until(lambda: app.got, 20), "no reply")[0][1]["refused"]
finish(int(refusal["cause"] == "in_doubt"), str(refusal))
