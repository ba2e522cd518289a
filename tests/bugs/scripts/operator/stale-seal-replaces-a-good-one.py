#!/usr/bin/env python3
"""Sensor 2 mirrors sensor 3's readings, and their link is then cut. The post is rotated. Truck 4 brings the decrees to sensor 3, and takes
the readings with new seals. On its way to the post it passes sensor 2. The post must get all ten. CONTROL=1: it does not pass sensor 2.
BURN=1 destroys sensor 3 once the truck has left it. RESTART=1 restarts the truck. EARLY=truck makes node 2 a truck."""

from ops import *

KIND = os.environ.get("KIND", "reading")
enrol("post", os.environ.get("EARLY", "sensor"), "sensor", os.environ.get("LATE", "truck"))
only_links((2, 3), (1, 4))
post, early, sensor, late = (
    Node(1, [2, 4]).start(),
    Node(2, [1, 3, 4]).start(),
    Node(3, [2, 4]).start(),
    Node(4, [1, 2, 3]).start(),
)
inbox = Reader(post)
sent = [sensor.send(1, f"smoke={n}", KIND, 86400) for n in range(10)]
need(until(lambda: early.owed() == 10, 30), "node 2 did not take them")
time.sleep(14)
must("rotate", "fleet", post.number)
shutil.copy(f"fleet/nodes/{post.number}/credentials", f"{post.folder}/credentials")
post.restart()
post.publish("announce-1-1", "revoke-1-0")
need(until(lambda: late.log().count("obeying a decree") == 2, 40), "truck 4 has no decrees")


def part():
    only_links()
    until(lambda: not any(one.neighbours() for one in (post, early, sensor, late)), 40)


def visit(truck, node, stay=15):
    only_links((truck.number, node.number))
    need(until(lambda: node.number in truck.neighbours(), 40), "no meeting")
    time.sleep(stay)
    part()
    had = len(set(sent) & set(inbox.ids()))
    os.environ.get("V") and print(
        [
            (
                one.number,
                {
                    k: v
                    for k, v in one.status().get("counters", {}).items()
                    if v and ("piece" in k or "rej" in k or "dup" in k)
                },
            )
            for one in (early, sensor, late)
        ]
    )
    print(
        f"{truck.number} met {node.number}: it holds {truck.owed()}, and has received {truck.status()['counters']['pieces_received']} pieces; "
        f"on one disk at the sensor: {sensor.status().get('on_one_disk')}; the post has {had}, and rejected {post.status()['counters']['rejected']}"
    )
    return had


part()
visit(late, sensor)
if os.environ.get("BURN"):
    sensor.stop(signal.SIGKILL)
if os.environ.get("RESTART"):
    late.restart()
CONTROL or visit(late, early)
had = visit(late, post)
if had < 10 and os.environ.get("BURN"):
    only_links((1, 2), (1, 4), (2, 4))
    until(lambda: len(inbox.ids()) == 10, 75)
    had = len(inbox.ids())
finish(had == 10, f"the post has {had} of 10")
