#!/usr/bin/env python3
"""docs/groups.md. A post's list has a sensor whose announcement is not yet published. A file's order to all sensors is then refused
for every member as `awaiting_key`, and nothing says which is the cause. Release 0.5.0 sent it to the others.

Cause: `blame` (crates/node/src/outbox/groups.rs) took the new refusal for the whole group's.

CONTROL=1 publishes the announcement. Kit: groups.
"""

import os

from kit import CONTROL, FOLDER, finish, fleet, need, tool, until

wires, post, member = fleet(["post", "sensor"], [(1, 2)], settings={1: "[post]"})
with open(f"{FOLDER}/list.csv", "a") as file:
    file.write("3,sensor\n")
post.kill()
with open(f"{post.folder}/credentials", "rb") as file:
    credentials = file.read()
tool("enrol", f"{FOLDER}/fleet", "--list", f"{FOLDER}/list.csv")
# A post in the field keeps its credentials, and is given only the new members.csv.
with open(f"{post.folder}/credentials", "wb") as file:
    file.write(credentials)
post.start()
wires.join(1, 2)
member.follow()
if CONTROL:
    need(post.command("publish", f"{FOLDER}/fleet/decrees/announce-3-0").returncode == 0, "it was not published")
need(post.command("group", "members", "role:sensor").stdout.strip() != "2", "the post's list lacks the newcomer")
with open(f"{FOLDER}/v2.bin", "wb") as file:
    file.write(os.urandom(9000))
post.command("group", "send", "role:sensor", "--file", f"{FOLDER}/v2.bin", "--key", "v2")
has_come = until(member.names, 30)
finish(int(not has_come), f"sensor 2 got {member.names()}, and the members are {post.states('v2')}")
