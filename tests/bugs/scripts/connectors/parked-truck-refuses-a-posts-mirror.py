#!/usr/bin/env python3
"""A sensor hands an alert to a post whose application is down, and burns. The post's one neighbour is a truck that stands
still, and that was switched on 20 s before the post. The post loses its disk 150 s later. The alert must not be lost.
CONTROL=1 switches the truck on with the post."""

from kit import *

post, sensor, truck = fleet("post", "sensor", "truck")
truck.start(settings(3, 1))
CONTROL or time.sleep(20)
post.start(settings(1, 2, 3))
sensor.start(settings(2, 1))
need(lambda: len(post.status()["neighbours"]) == 2, 20, "the meetings")
api(post, "/v1/inbox?wait_s=0")  # its application has run, and then stops
alert = submit(sensor, 1, "alert", "FIRE")
need(lambda: post.status()["inbox_unread"], 15, "the alert at the post")
time.sleep(3)
stop(sensor.process, signal.SIGKILL)
time.sleep(150)
print(
    "the truck has", {k: v for k, v in truck.status().items() if k in ("owed", "kept", "mirrored", "spares", "holding")}
)
stop(post.process, signal.SIGKILL)
sh(f"rm -rf {post.folder}/data/*; touch {post.folder}/data/lost")
post.start(settings(1, 2, 3))
inbox = Follower(post)
doubts = lambda: api(post, "/v1/doubts").get("ids", [])
good = until(lambda: alert in doubts() or b"FIRE" in inbox.bodies(), 45) is not None
finish(good, f"the post's inbox has {inbox.bodies()}, and in doubt {doubts()}")
