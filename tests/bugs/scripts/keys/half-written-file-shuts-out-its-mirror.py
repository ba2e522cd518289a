#!/usr/bin/env python3
"""A member goes back to 0.4.0 with a group's file on its way, meets its post for a moment, and is upgraded again. The post
then burns. Its neighbour has had the file for 35 s, so the member must get it (B11, B15).

Needs release 0.4.0 in $PREVIOUS. With CONTROL=1 the member does not meet the post while it is old.
"""

from kit import *

enrol("post", "sensor", "sensor", binary=PREVIOUS)
links((1, 2), (1, 3), (2, 3))
post, other, member = Node(1, [2, 3]).start(), Node(2, [1, 3]).start(), Node(3, [1, 2], binary=PREVIOUS).start()
inbox, theirs = Reader(member), Reader(other)
Reader(post, "reports")
need(until(lambda: post.meets() == [2, 3], 60), "the nodes did not meet")
member.stop()
shutil.copytree(member.data, "before")
member.binary = BINARY
member.start()
need(until(lambda: member.meets() == [1, 2], 60), "the upgraded member did not meet the post")
time.sleep(3)
member.stop()
body = os.urandom(600_000)
files = post.send_group([2, 3], body, name="v2.bin")
need(until(lambda: files[2] in theirs.ids(), 60), "the other member has no file")
time.sleep(35)
shutil.rmtree(member.data)
shutil.copytree("before", member.data)
member.binary = PREVIOUS
links() if CONTROL else links((1, 3))
time.sleep(3)
member.start()
need(CONTROL or until(lambda: member.meets() == [1], 30), "the old member did not meet the post")
time.sleep(2)
links()
need(files[3] not in inbox.ids(), "the visit was long enough")
member.stop()
member.binary = BINARY
member.start()
post.burn()
links((2, 3))
has_it = bool(until(lambda: any(item.get("body") == body for item in inbox.items), 60))
finish(int(not has_it), f"the member has the file: {has_it}")
