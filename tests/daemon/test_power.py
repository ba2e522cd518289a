"""Sensors that spare their batteries, and radios whose bytes are paid for."""

import random

import pytest
from rig import eventually

from embermesh import Outgoing, Refused


def test_the_setting_and_the_application_say_whether_a_sensor_saves_power(rig):
    post, sensor = rig.enrol().start(1), rig.start(2, "[power]\nsave = true\n")

    def await_saving(is_saving):
        eventually(lambda: [one["saves_power"] for one in post.status()["neighbours"]] == [is_saving])
        assert (b"saving" in rig.run("status", "--socket", rig.home(2) / "api.sock")) == is_saving

    await_saving(True)
    sensor.save_power(False)
    await_saving(False)
    rig.run("power", "save", "--socket", rig.home(2) / "api.sock")
    await_saving(True)
    with pytest.raises(Refused, match="only a sensor"):
        post.save_power()


def test_an_allowance_holds_through_a_kill(rig):
    post = rig.enrol().start(1)
    radio = f"[radios.sky]\nrate_bps = 2000000\nmtu = 1400\nbind = '127.0.0.1:0'\npeers = ['{rig.radios[1]}']\n"
    limits = "metered = true\nclasses = ['task', 'alert', 'reading']\nbytes_a_day = 1_000_000"
    (rig.home(3) / "node.toml").write_text(radio + limits)
    drone = rig.restart(3)
    drone.send(Outgoing(1, b"photograph", "bulk"))
    drone.send(Outgoing(1, b"wind 40"))
    post.send(Outgoing(3, random.Random(1).randbytes(60_000), "task"))
    eventually(lambda: drone.read_inbox(None).items and post.read_inbox(None).items)
    rig.kill(3)
    [status] = rig.restart(3).status()["radios"]
    assert status["barred"] == ["bulk"] and 800_000 < status["allowance"]["left_bytes"] < 940_000
    assert b"of 1.0 MB left" in rig.run("status", "--socket", rig.home(3) / "api.sock")
    assert [entry.body for entry in post.read_inbox(None).items] == [b"wind 40"]
