"""A build for another processor, which `EMBERMESH_EMULATED` runs, beside a build for this one."""

import os
import random

from rig import eventually

from embermesh import Outgoing

EMULATED = os.environ["EMBERMESH_EMULATED"]


def bodies(node, count):
    eventually(lambda: len(node.read_inbox(None).items) >= count)
    return sorted(message.body for message in node.read_inbox(None).items)


def test_the_two_builds_talk_and_open_each_others_stores(rig):
    readings = [random.Random(size).randbytes(size) for size in (1, 30, 9000)]
    sensor = rig.enrol().start(2)
    sensor.send(Outgoing(1, readings[0]))
    rig.kill(2)
    sensor = rig.restart(2, EMULATED)
    sensor.send(Outgoing(1, readings[1]))
    post = rig.start(1)
    post.send(Outgoing(2, b"photograph sector 7", "task"))
    assert bodies(post, 2) == sorted(readings[:2])
    assert bodies(sensor, 1) == [b"photograph sector 7"]

    rig.kill(1)
    sensor.send(Outgoing(1, readings[2]))
    rig.kill(2)
    rig.restart(2)
    assert bodies(rig.restart(1, EMULATED), 3) == sorted(readings)
