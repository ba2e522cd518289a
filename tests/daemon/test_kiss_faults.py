"""Nodes on mock modems are killed and wiped under load, and what their applications saw is held against the guarantees."""

import random
import shutil
import time

import pytest
from modems import SerialMock, TcpMock
from rig import eventually
from test_kiss import FAST, channel, start  # noqa: F401

from embermesh import Outgoing

POST, SENSOR, DRONE = 1, 2, 3


class Application:
    def __init__(self, node):
        self.node, self.sent, self.got, self.reports = node, {}, [], []
        self.inbox_at = self.reports_at = None

    def send(self, to, body, class_):
        self.sent[self.node.send(Outgoing(to, body, class_, receipt=True))] = body

    def read(self):
        inbox, reports = self.node.read_inbox(self.inbox_at), self.node.read_reports(self.reports_at)
        self.inbox_at, self.reports_at = inbox.next, reports.next
        self.got += [message.body for message in inbox.items]
        self.reports += [(report.id, report.outcome) for report in reports.items]


@pytest.mark.parametrize("seed", [1, 2])
def test_kills_and_wipes_under_load_lose_repeat_and_reorder_nothing(rig, channel, seed):  # noqa: F811
    dice, noise = random.Random(seed), random.Random(seed)
    rig.enrol()
    apps = {}
    for node, kind in (POST, TcpMock), (SENSOR, SerialMock), (DRONE, TcpMock):
        modem = kind(channel, rig.folder)
        modem.mangle = lambda frame: noise.choice([b"", frame * 2, frame[:-3], *[frame] * 17])
        apps[node] = Application(start(rig, node, modem, f"{FAST}\nduty_cycle = 0.2"))
    post, sensor, drone = apps.values()

    for turn in range(12):
        for _ in range(10):
            sensor.send(POST, dice.randbytes(dice.choice([30, 300])), "reading")
            drone.send(POST, dice.randbytes(30), "reading")
            post.send(SENSOR, dice.randbytes(40), "task")
            dice.choice([post, sensor]).read()
            time.sleep(dice.uniform(0, 0.2))
        victim = DRONE if turn % 4 == 3 else dice.choice([POST, SENSOR])
        if victim == DRONE:
            eventually(lambda: not drone.node.status()["on_one_disk"])
        rig.kill(victim)
        if victim == DRONE:
            shutil.rmtree(rig.home(DRONE) / "data")
            (rig.home(DRONE) / "data").mkdir()
        rig.restart(victim)

    readings = [*sensor.sent.values(), *drone.sent.values()]

    def has_settled():
        post.read()
        sensor.read()
        return len(post.got) >= len(readings) and all(len(app.reports) >= len(app.sent) for app in (post, sensor))

    eventually(has_settled)
    assert sorted(post.got) == sorted(readings)
    assert sensor.got == list(post.sent.values())
    for app in post, sensor:
        assert sorted(app.reports) == sorted((id_, "delivered") for id_ in app.sent)
