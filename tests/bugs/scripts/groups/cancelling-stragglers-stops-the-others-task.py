#!/usr/bin/env python3
"""O12. One member has a file, and the other is away. The operator orders a task after that file, and at once cancels the
file, which is meant for "all that have no outcome yet". The member that has the file is never sent its task.

Cause: `held::stop` stopped the task of every member that was still held, whatever had become of its file.

CONTROL=1 waits 5 s before it cancels. Kit: groups.
"""

import os
import time

from kit import CONTROL, finish, fleet, need, until

wires, post, member = fleet(["post", "sensor"], [(1, 2)], settings={1: "[post]"}, absent=1)
wires.join(1, 2)
member.follow()
keys = ["v1", "v2", "v3"]
for key in keys:
    post.send_file("2,3", key, os.urandom(3000))
    need(until(lambda key=key: post.states(key)[2] == "delivered", 40), "the file did not arrive")
    sent = post.command("group", "send", "2,3", key, "--after", key, "--key", f"install-{key}")
    time.sleep(5 if CONTROL else 0)
    need(sent.returncode == post.command("group", "cancel", key).returncode == 0, "a command failed")
has_run = until(lambda: len(member.texts()) == len(keys), 30)
finish(int(not has_run), f"the member ran {member.texts()}; {[post.states(f'install-{key}') for key in keys]}")
