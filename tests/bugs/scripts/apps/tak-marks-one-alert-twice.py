#!/usr/bin/env python3
"""Two posts feed one TAK address, as they do with TAK's usual multicast group. One alert for all posts gets two markers.
CONTROL=1 sends it to any_post."""

import re

from post_kit import *

feed = '[post]\n[post.cot]\naddress = "127.0.0.1:6969"\n'
one, two, sensor = fleet("post", "post", "sensor", settings={1: feed, 2: feed})
tak, uids = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), set()
tak.bind(("127.0.0.1", 6969))


def listen():
    while True:
        uids.update(re.findall(r'uid="([^"]*-alert-[^"]*)"', tak.recv(65536).decode()))


background(listen)
for node in one, two, sensor:
    node.start().follow("inbox")
sensor.has_met(2)
time.sleep(5)
sensor.command("send", "--class", "alert", "--to", "any_post" if CONTROL else "all_posts", "flames").check_returncode()
need(until(lambda: uids, 30), "no marker")
time.sleep(15)
finish(
    int(len(uids) > 1), f"the posts list {len(alerts(one))} and {len(alerts(two))} alerts, and TAK has {sorted(uids)}"
)
