"""A drone takes a reading for any post to a new post that nobody has announced. The source then meets only the old post.

It cannot know of the new one, so its `expired` must say that it speaks only for the old, in the reply and in the commands.
"""

import sys
import time

sys.dont_write_bytecode = True
from kit import FOLDER, Node, finish, fleet, need, tool, until

wires, old, drone, sensor = fleet(["post", "drone", "sensor"], [(1, 3), (2, 3), (2, 4)])
tool("enrol", f"{FOLDER}/fleet", "--node", "4", "--role", "post")
new = Node(4, [2], 2e6, "")
new.start()
for node in old, new:
    node.follow()

reading = sensor.send("any_post", "reading", lifetime_s=70)
wires.join(2, 3)
time.sleep(25)
wires.cut(2, 3)
wires.join(2, 4)
time.sleep(50)
need(new.got(reading), "the new post did not deliver it")
wires.join(1, 3)
expiry = until(lambda: [it for it in sensor.call("/v1/reports")["reports"] if it["outcome"] == "expired"], 60)
posts = need(expiry, "it did not expire")[0].get("posts")
printed = sensor.command("reports").stdout.strip().rpartition("\n")[2]
traced = sensor.command("trace", reading).stdout.partition("\n")[0]
is_true = posts == [1] and printed.endswith("the posts that answered: 1") and traced.endswith("that its source knew of")
finish(int(not is_true), f"posts: {posts}; {printed}; {traced}")
