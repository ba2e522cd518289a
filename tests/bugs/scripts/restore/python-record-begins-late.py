#!/usr/bin/env python3
"""A new device follows its inbox with the Python client, which keeps a record. It has been served nothing when, after 10 s,
it loses its disk. A task that was issued meanwhile must run, since the application has been there from the first start.

With CONTROL=1 the disk is lost after 35 s, when the client's first long poll has returned. The client is taken from
$EMBERMESH_SOURCE, or the present folder. Usage: python-record-begins-late.py EMBERMESH
"""

from kit import *

sys.path.insert(0, os.path.join(os.environ.get("EMBERMESH_SOURCE", "."), "clients", "python"))
import embermesh

wires, post, sensor = fleet(["post", "sensor"], [(1, 2)])
post.follow()
ran = []


def follow():
    for entry in embermesh.Node(sensor.socket, patience_s=600).follow_inbox(
        embermesh.FileBookmark(f"{FOLDER}/position")
    ):
        ran.append(entry.id)


background(follow)
time.sleep(35 if CONTROL else 10)
old = post.send(2, "task")
sensor.wipe()
sensor.start()
time.sleep(3)
new = post.send(2, "task")
wires.join(1, 2)
until(lambda: ran == [old, new], 90)
named = post.call("/v1/status")["blocking_tasks"]
# The client may still be storing its position when the kit deletes the folder, after the verdict.
threading.excepthook = lambda _: None
finish(
    int(ran != [old, new]),
    f"{len(ran)} of 2 tasks ran; of the first its issuer heard {post.outcomes(old)}, and it names {len(named)} to cancel",
)
