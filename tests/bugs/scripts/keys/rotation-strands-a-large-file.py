#!/usr/bin/env python3
"""A post's keys are rotated while its file, which takes over half of a sensor's store, is on its way or unread. The post
seals it again, and it must be delivered (A5, G106, G107 "Sealed anew, it is delivered"; B51 "recovers unaided").
CONTROL=1 leaves out the revocation. UNREAD=1 revokes while the whole file is unread, and not in mid-transfer.

Cause: the revocation moves the old pieces to the quarantine, where they keep their room, even past their lifetime.
review_quarantine frees them only once the WHOLE new copy is held, for which there is then never room.
"""

from order_kit import *

UNREAD = bool(os.environ.get("UNREAD"))
enrol("post", "truck", "sensor")
post, truck, sensor = (
    Node(1, [2], rest=POST).start(),
    Node(2, [1, 3]).start(),
    Node(3, [2], top="storage_bytes = 1000000").start(),
)
inbox, _, _ = Reader(sensor), Reader(post), Reader(post, "reports")
time.sleep(4)
inbox.paused, free, image = UNREAD, sensor.metric("store_free_bytes"), a_file("v2.bin", 450_000)
post.ask("group", "send", "3", "--file", "v2.bin", "--key", "v2", "--lifetime", "150s")
need(until(lambda: sensor.metric("store_free_bytes") < free - 330_000, 40), "the file did not move")
time.sleep(5) if UNREAD else links()
must("rotate", "fleet", 1), post.take_credentials(), post.publish("announce-1-1")
if not CONTROL:
    post.publish("revoke-1-0")
links((1, 2), (2, 3)), time.sleep(10)
inbox.paused = False
if until(lambda: image in bodies(inbox), 160):
    finish(0, "the file came")
say(sensor.ask("status"), sensor.ask("quarantine", "take", "saved"))
finish(1, f"the file never came on a connected path, and is {states(post, 'v2')[3]}")
