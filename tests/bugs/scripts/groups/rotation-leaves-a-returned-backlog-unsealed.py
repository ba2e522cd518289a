#!/usr/bin/env python3
"""A1, B11, and security.md, New keys ("seals its waiting messages again"). A sensor with a large backlog loses its
disk, and gets the backlog back from its mirror. It is then given new keys. Much of the backlog is never delivered: it
goes to the post's quarantine, with no report.

Cause: `take_up_new_keys` rewrites all returned pieces in one step, before any commit frees the old ones, and stops at
the first that finds no room (crates/node/src/decrees/rotation.rs:39). So it seals only as many as fit in the free room.

CONTROL=1 restarts the sensor without the loss.
"""

import signal
import time

from kit import CONTROL, FOLDER, finish, fleet, need, tool, until

links = [(1, 2), (2, 3), (1, 3)]
wires, post, truck, sensor = fleet(["post", "truck", "sensor"], links, settings={3: "storage_bytes = 500000"})
post.follow()
sensor.follow()
wires.join(2, 3)
sent = [sensor.send(1, "bulk", size=2000) for _ in range(130)]
time.sleep(25)
need(until(lambda: sensor.call("/v1/status")["on_one_disk"] == 0, 40), "the backlog got no mirror")
sensor.kill() if CONTROL else sensor.wipe()
sensor.start()
has_all = until(lambda: sensor.call("/v1/status")["store_use"]["own_messages"] > 2050 * len(sent), 50)
need(has_all, "the backlog did not come back")
time.sleep(3)

sensor.kill(signal.SIGTERM)
tool("rotate", f"{FOLDER}/fleet", "3")
sensor.start()
for decree in "announce-3-1", "revoke-3-0":
    need(truck.command("publish", f"{FOLDER}/fleet/decrees/{decree}").returncode == 0, "not published")
    time.sleep(5)
wires.join(1, 2)
wires.join(1, 3)
until(lambda: all(map(post.got, sent)), 50)
missing = [message for message in sent if not post.got(message)]
aside = len(post.call("/v1/quarantine")["messages"])
finish(int(bool(missing)), f"{len(missing)} of {len(sent)} messages never came, and {aside} are in the quarantine")
