#!/usr/bin/env python3
"""post - relay - source - sensor - truck. A file reaches the post, whose application is not reading. The relay's link to the
source is cut for a while, so the file is also lifted to the truck. The link returns. Later the relay restarts (CONTROL=1: it
does not), and the application reads the file.

On the connected path, the source should hear `delivered` within 90 s.
"""

from kit import *

links = [(1, 2), (2, 3), (3, 4), (4, 5)]
wires, post, relay, source, sensor, truck = fleet(["post", "sensor", "sensor", "sensor", "truck"], links)
for link in links:
    wires.join(*link)
source.follow(), met(*nodes), time.sleep(8)
file = source.send(1, "bulk", 20000)
assert until(lambda: "bulk" in brief(post), 20)
time.sleep(1), wires.cut(2, 3)
assert until(lambda: "bulk" in brief(truck), 60)
time.sleep(15), wires.join(2, 3), time.sleep(20)
if not CONTROL:
    relay.kill(), time.sleep(8), relay.start(), time.sleep(10)
post.follow()
read_at = until(lambda: post.got(file), 10)
heard = until(lambda: source.outcomes(file), int(os.environ.get("WAIT", 90)))
say(*map(brief, nodes), source.call(f"/v1/messages/{file}"))
finish(int(not heard), f"{heard} after {now() - read_at:.0f} s")
