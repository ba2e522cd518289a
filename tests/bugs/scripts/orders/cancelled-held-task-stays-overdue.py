#!/usr/bin/env python3
"""A post restarts between a file's order and its task's. The member is revoked, and the task is cancelled. The member never
answers, so the order must end once it is retired. With CONTROL=1 the post does not restart."""

from kit import *

enrol("post", "sensor")
post = Node(1, [2], rest="[post]").start()
Reader(post), Reader(post, "reports")
with open("v2.bin", "wb") as file:
    file.write(os.urandom(9000))
must("group", "send", "2", "--file", "v2.bin", "--key", "v2", "-s", post.socket)
if not CONTROL:
    post.stop().start()
    time.sleep(3)
must("group", "send", "2", "install", "--after", "v2", "--key", "install", "--lifetime", "20s", "-s", post.socket)
must("revoke", "fleet", "2")
post.publish(*os.listdir("fleet/decrees"))
must("group", "cancel", "install", "-s", post.socket)
must("retire", "2", "-s", post.socket)


def state():
    return post.call("/v1/post/orders/install")[1]["state"]


has_ended = until(lambda: state() != "waiting", 50)
finish(int(not has_ended), f"the order is {state()}")
