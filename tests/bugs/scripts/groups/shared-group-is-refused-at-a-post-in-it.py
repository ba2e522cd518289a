#!/usr/bin/env python3
"""O4, O3. One post names a group that has another post among its members. The other post is shown that group, but
every order that it sends to it is refused whole as `to_self`, so no member gets it.

Cause: a named group skips `check_members`, and nothing leaves the post itself out (crates/post/src/orders.rs:185).
The node then refuses the whole list (crates/node/src/outbox/groups.rs:159).

CONTROL=1 leaves the post out of the group. Kit: groups.
"""

from kit import CONTROL, finish, fleet, need, until

wires, one, two, sensor = fleet(["post", "post", "sensor"], [(1, 2), (2, 3)], settings={1: "[post]", 2: "[post]"})
wires.join(1, 2)
wires.join(2, 3)
sensor.follow()
need(one.command("group", "set", "north", "3" if CONTROL else "2,3").returncode == 0, "the group was not set")
need(until(lambda: two.command("group", "members", "north").returncode == 0, 90), "the group was not shared")
sent = two.command("group", "send", "north", "evacuate", "--key", "go")
has_run = until(sensor.texts, 20)
finish(int(not has_run), f"the sensor got {sensor.texts()}; the command gave {sent.returncode}: {sent.stderr.strip()}")
