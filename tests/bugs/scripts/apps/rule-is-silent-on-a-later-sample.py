#!/usr/bin/env python3
"""Each reading has a sample of 95 under the rule `temp > 60`, and must raise an alert or be counted as unread.
CONTROL=1 sends the same samples in JSON, or with decimal points."""

from post_kit import *

post, sensor = fleet("post", "sensor")
post.start().follow("inbox")
sensor.start()
sensor.has_met()
post.command("post", "add-rule", "temp > 60").check_returncode()
T = b"\x64temp"
cases = [  # CBOR {"temp": 20, "samples": [{"temp": 95}]}; two CBOR samples, a line each; a repeated name; decimal commas and bars
    b"\xa2" + T + b"\x14\x67samples\x81\xa1" + T + b"\x18\x5f",
    b"\xa1" + T + b"\x14\n\xa1" + T + b"\x18\x5f\n",
    b"\xa2" + T + b"\x18\x5f" + T + b"\x14",
    b"temp=20,5|21,5|95,5",
]
if CONTROL:
    cases = [
        b'{"temp":20,"samples":[{"temp":95}]}',
        b'{"temp":20}\n{"temp":95}\n',
        b'{"temp":95,"temp":20}',
        b"temp=20.5|21.5|95.5",
    ]
state, silent = lambda: (len(alerts(post)), json.dumps(post.call("/v1/post/rules"))), []
for n, body in enumerate(cases):
    before = state()
    sensor.call(
        "/v1/messages",
        {
            "to": 1,
            "class": "reading",
            "lifetime_s": 600,
            "base64": base64.b64encode(body).decode(),
            "age_s": 6000 * (9 - n),
        },
    )
    need(until(lambda body=body: body in post.bodies(), 20), "the reading did not come")
    until(lambda before=before: state() != before, 3) or silent.append(body)
finish(int(bool(silent)), f"no alert and no count for: {silent}")
