#!/usr/bin/env python3
"""A cancelled `--after` task for a member on 0.5.0 leaves a control message owed on a live path, against B7.

CONTROL=1 runs the member on this release. Kit: keys.
"""

import os
import time
from pathlib import Path

from kit import CONTROL, Node, Reader, enrol, finish

old = os.environ["OLD"]
enrol("post", "sensor", binary=old)
post, member = Node(1, [2], rest="[post]").start(), Node(2, [1], binary=None if CONTROL else old).start()
Reader(post)
Reader(post, "reports")
time.sleep(3)
Path("map").write_bytes(os.urandom(1000))
post.ask("group", "send", "2", "--file", "map", "--key", "map")
post.ask("group", "send", "2", "install", "--after", "map", "--key", "install")
post.ask("group", "cancel", "install")
Reader(member)
time.sleep(70)
owed = post.owed()
finish(int(bool(owed)), f"after 70 s the post owes {owed}")
