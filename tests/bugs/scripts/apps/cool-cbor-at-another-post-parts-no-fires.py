#!/usr/bin/env python3
"""Both posts are up and joined throughout. A sensor's readings, 20 minutes apart, go to posts 1 and 2 by turns: 95, 20, 95, 20, 95, 20, 95.
Each is shared before the next is sent. Four fires must have four alerts. The readings are CBOR (FORM=long: text of over 400 bytes).
CONTROL=1 sends short text."""

from post_kit import *

one, two, sensor = fleet("post", "post", "sensor")
for node in one, two, sensor:
    node.start().follow("inbox")
one.has_met(2)
one.command("post", "add-rule", "t > 60").check_returncode()
need(until(lambda: "t > 60" in two.command("post", "rules").stdout, 40), "the rule was not shared")
form = "text" if CONTROL else os.environ.get("FORM", "cbor")
for n in range(7):
    t, post = (20, two) if n % 2 else (95, one)
    body = {"text": b"t=%d" % t, "cbor": b"\xa1\x61t\x18" + bytes([t]), "long": b"t=%d" % t + b" pad=1" * 80}[form]
    id = sensor.call(
        "/v1/messages",
        {
            "to": post.number,
            "class": "reading",
            "lifetime_s": 6000,
            "base64": base64.b64encode(body).decode(),
            "age_s": 1200 * (6 - n),
        },
    )["id"]
    need(
        until(lambda id=id: all(id in json.dumps(p.call("/v1/post/nodes/3")) for p in (one, two)), 60),
        "the reading was not shared",
    )
time.sleep(15)
shown = [len(alerts(p)) for p in (one, two)]
finish(int(min(shown) < 4), f"four fires; alerts at the posts: {shown}")
