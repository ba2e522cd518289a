#!/usr/bin/env -S python3 -B
"""A sensor's file has reached the post over a live path, and is unread. The path ends, and only a drone joins the two. The post's
keys are rotated as the manual says, which moves the file to the quarantine "until its source sends it again". The sensor is
alive, hears the revocation, and the drone flies to and fro TRIPS times. The file must arrive, as a newer one of its size does.

KEY=any_post or KEY=3 rotates the joint key or the sensor's. The control rotates, and does not publish the revocation.
"""

from kit import *

KEY, TRIPS = os.environ.get("KEY", "1"), int(os.environ.get("TRIPS", 4))
enrol("post", "drone", "sensor", "sensor")


def stay(seconds, *pairs):
    links((3, 4), *pairs)
    time.sleep(seconds)


def visit(*pairs):
    stay(8, *pairs)
    stay(4)


stay(0, (1, 2), (2, 3))
post, drone, sensor, mirror = (Node(number, [1, 2, 3, 4]).start() for number in (1, 2, 3, 4))
inbox, reports = Reader(post, paused=True), Reader(sensor, "reports")
inbox.position = post.call("/v1/inbox")[1]["next"]
to = "any_post" if KEY == "any_post" else 1
file = sensor.send(to, random.randbytes(100_000), "bulk", int(os.environ.get("LIFETIME_S", 86400)), receipt=True)
need(until(lambda: post.status()["inbox_unread"] == 1, 40), "the file did not reach the post")
time.sleep(25)
stay(5)

number = 0 if KEY == "any_post" else KEY
must("rotate", "fleet", KEY)
(sensor if KEY == "3" else post).take_credentials()
post.publish(f"announce-{number}-1", *[f"revoke-{number}-0"] * (not CONTROL))
time.sleep(2)
inbox.paused, newer = False, None
visit((1, 2))
for trip in range(1, TRIPS + 1):
    newer = newer or sensor.send(to, random.randbytes(100_000), "bulk")
    visit((2, 3), (2, 4))
    visit((1, 2))
    say(
        f"trip {trip}: has the file: {file in inbox.ids()}, the newer one: {newer in inbox.ids()}",
        reports.outcomes(file),
    )
    if file in inbox.ids():
        finish(0, f"the file arrived by trip {trip}")
need(newer in inbox.ids(), "the drone carries no files")
if os.environ.get("JOIN"):
    stay(0, (1, 2), (2, 3))
    began = now()
    say("on a live path:", until(lambda: file in inbox.ids(), 200), now() - began)
finish(
    1,
    f"after {TRIPS} trips the file is still in the quarantine ({len(post.quarantine())}), and a newer one has arrived",
)
