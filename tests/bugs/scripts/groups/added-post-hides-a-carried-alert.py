#!/usr/bin/env python3
"""A post is added and announced as the manual says. A drone takes an alert from a sensor, which then burns, and flies it
to the new post, which is out of the old one's reach. The alert must reach a post (docs/any-post.md, "What is promised").

Cause: an added post withheld messages for any post until their source or a founding post had answered it.

OLD names an earlier release. The two posts then work together under it first, and the new post is upgraded while it is
cut off. CONTROL=1 enrols both posts at the start. Kit: groups.
"""

import kit
from kit import *

OLD = os.environ.get("OLD")
kit.BINARY = OLD or BINARY
wires, old, drone, sensor, *rest = fleet(["post", "drone", "sensor"] + ["post"] * CONTROL, [(1, 2), (2, 3), (2, 4)])
wires.join(1, 2), wires.join(2, 3), old.follow()
if CONTROL:
    [new] = rest
else:
    tool("enrol", f"{FOLDER}/fleet", "--node", "4", "--role", "post")
    need(old.command("publish", f"{FOLDER}/fleet/decrees/announce-4-0").returncode == 0, "it was not announced")
    new = Node(4, [2], 2e6, "")
    new.start()
new.follow()
first = sensor.send("any_post", "reading")
need(until(lambda: old.got(first), 60), "the mesh does not work")
if OLD:
    wires.join(2, 4)
    greeting = old.send(4, "reading")
    need(until(lambda: new.got(greeting), 60), "the posts did not meet")
    wires.cut(2, 4), new.kill(signal.SIGTERM)
    kit.BINARY = BINARY
    new.start()
old.kill()
alert = sensor.send("any_post", "alert")
need(until(lambda: drone.call(f"/v1/messages/{alert}").get("state", "unknown") != "unknown", 60), "no copy was made")
sensor.kill(), wires.join(2, 4)
has_come = until(lambda: new.got(alert), 120)
finish(int(not has_come), f"delivered: {bool(has_come)}; the new post says {new.call(f'/v1/messages/{alert}')}")
