#!/usr/bin/env python3
"""A post's data folder is restored from a backup that is older than an order. Its own folder is intact, and the file and
the task that waits for it have their second copies on a truck. The task must run.
CONTROL=1 makes the backup after the order.
"""

from order_kit import *

enrol("post", "truck", "sensor"), links((1, 2))
post, truck, sensor = Node(1, [2], rest=POST).start(), Node(2, [1, 3]).start(), Node(3, [2]).start()
inbox, _, _ = Reader(sensor), Reader(post), Reader(post, "reports")
back_up = lambda: (time.sleep(3), post.stop(), shutil.copytree(post.data, "backup"), post.start())
CONTROL or back_up()
image = a_file("v2.bin", 3000)
post.ask("group", "send", "3", "--file", "v2.bin", "--key", "v2")
post.ask("group", "send", "3", "install", "--after", "v2", "--key", "install")
need(states(post, "install") == {3: "held"}, "the task is not held")
need(until(lambda: {"bulk", "task"} <= truck.owed().keys(), 40), "the truck lacks a copy")
CONTROL and back_up()
post.stop(), shutil.rmtree(post.data), shutil.copytree("backup", post.data), post.start()
time.sleep(10), links((1, 2), (2, 3))
need(until(lambda: image in bodies(inbox), 60), "the file did not come")
if until(lambda: b"install" in bodies(inbox), 90):
    finish(0, "the task ran")
finish(1, f"the task is never sent; the file is {states(post, 'v2')[3]}, and the task {states(post, 'install')[3]}")
