#!/usr/bin/env python3
"""A drone brings a group's file to two sensors that hear each other. Their applications read it only after the drone's second
visit. The drone goes on flying between the post and the valley. It must bring the post the receipts, and then the sensors
the task that waits for the file. There is no fault. In the control, the applications read at the first visit.
"""

from kit import *

VISIT_S, TRIPS = float(os.environ.get("VISIT_S", 7)), int(os.environ.get("TRIPS", 4))
POST, VALLEY = [(1, 2)], [(2, 3), (2, 4)]
enrol("post", "drone", "sensor", "sensor")


def visit(pairs):
    links((3, 4), *pairs)
    time.sleep(VISIT_S)
    links((3, 4))
    time.sleep(float(os.environ.get("FLIGHT_S", 4)))


links((3, 4), (1, 2), (2, 3))
post, drone, *sensors = (Node(number, [1, 2, 3, 4], rest="[post]\n" * (number == 1)).start() for number in (1, 2, 3, 4))
reports, inboxes = Reader(post, "reports"), [Reader(sensor) for sensor in sensors]
time.sleep(5)
links((3, 4))
for inbox in inboxes:
    inbox.paused = not CONTROL
time.sleep(4)
with open("v2.bin", "wb") as file:
    file.write(os.urandom(60_000))
must(*["group", "send", "3,4", "--file", "v2.bin", "--key", "v2", "--lifetime", "1h", "-s"], post.socket)
must(*["group", "send", "3,4", "install", "--after", "v2", "--key", "install", "--lifetime", "2h", "-s"], post.socket)
for stop in [POST, VALLEY] * int(os.environ.get("UNREAD_VISITS", 2)):
    visit(stop)
for inbox in inboxes:
    inbox.paused = False
need(until(lambda: all(inbox.ids() for inbox in inboxes), 5), "the file did not arrive")
for trip in range(1, TRIPS + 1):
    probes = [post.send(number, "probe", "task") for number in (3, 4)]
    visit(POST)
    visit(VALLEY)
    lacking = [inbox.node.number for inbox in inboxes if b"install" not in [item.get("body") for item in inbox.items]]
    say(
        f"trip {trip}: the file's reports are {[reports.outcomes(inbox.ids()[0]) for inbox in inboxes]}; {lacking} lack the task"
    )
    if not lacking:
        finish(0, f"the waiting task came with trip {trip}")
need(all(probe in inbox.ids() for probe, inbox in zip(probes, inboxes)), "the drone carries nothing")
finish(
    1, f"after {TRIPS} trips the post has no receipt for a file that was read, and still holds the task of {lacking}"
)
