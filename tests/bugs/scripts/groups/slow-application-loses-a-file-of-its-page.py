#!/usr/bin/env python3
"""A post's application takes a page with a large file for any post, and is then busy for two minutes. The post stalls,
and another delivers the file. The application must still get the body, since it has not acknowledged it (docs/api.md).

Cause: the post let go of a served body 45 s after the last fetch. The manual's Python loop then ends with an exception.

CONTROL=1 sends the file to the post's number. Kit: groups.
"""

import io

from kit import *

sys.path.insert(0, CLIENT)
import embermesh

wires, near, far, sensor = fleet(["post", "post", "sensor"], [(1, 2), (1, 3)])
wires.join(1, 2), wires.join(1, 3), far.follow(), sensor.follow()
file = sensor.send(1 if CONTROL else "any_post", "bulk", size=100_000)
application, body = embermesh.Node(near.socket), io.BytesIO()
entries = application.follow_inbox(embermesh.FileBookmark(f"{FOLDER}/position"))
entry = next(entries)
need(until(lambda: far.got(file), 150) or CONTROL, "the post did not stall")
until(lambda: sensor.outcomes(file), 20)
try:
    application.download(entry, body)
except embermesh.Refused as refusal:
    finish(1, f"the body was refused: {refusal}")
finish(0, f"{body.tell()} bytes came; reports: {sensor.outcomes(file)}")
