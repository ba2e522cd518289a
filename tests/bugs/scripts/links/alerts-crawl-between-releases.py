"""Two posts share their picture through two trucks, whose link is metered. Each alert must reach the far post in 30 s.

Either the trucks or the posts are upgraded, as $UPGRADED says. The rest run 0.5.0.
"""

import json
import os

from air import Air, finish, unsure, until
from releases import METERED, start

ROLES = {1: "post", 2: "truck", 3: "truck", 4: "post", 5: "sensor"}
trunk, satellite, field = Air(), Air(), Air()
trunk.join(1, 2)
trunk.join(3, 4)
satellite.join(2, 3)
field.join(1, 5)
settings = {
    1: trunk.settings(1) + field.settings(1) + "[post]",
    2: trunk.settings(2) + satellite.settings(2) + METERED,
    3: trunk.settings(3) + satellite.settings(3) + METERED,
    4: trunk.settings(4) + "[post]",
    5: field.settings(5),
}
nodes = start(ROLES, settings, {number for number, role in ROLES.items() if role == os.environ["UPGRADED"]})
nodes[1].listen()
if until(lambda: all(nodes[post].call("/v1/status")["post_routes"] for post in (1, 4)), 200) is None:
    unsure("the posts have no route")
for number in range(6):
    text = f"fire number {number}"
    nodes[5].submit(1, "alert", text=text)
    if until(lambda text=text: text in json.dumps(nodes[4].call("/v1/post/alerts")), 30) is None:
        finish(False, f"{text} had not reached the far post after 30 s")
finish(True, "each alert reached the far post in time")
