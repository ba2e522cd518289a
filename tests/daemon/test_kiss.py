"""Nodes whose only radio is a KISS modem."""

import fcntl
import os
import random
import shutil
import termios
import time

import pytest
from modems import Direwolf, SerialMock, TcpMock
from rig import eventually

from embermesh import Outgoing

FAST = "rate_bps = 250000\noverhead_us = 500"


@pytest.fixture
def channel(rig):
    modems = []
    yield modems
    for modem in modems:
        modem.unplug()


def start(rig, node, modem, settings):
    (rig.home(node) / "node.toml").write_text(f"[radios.lora]\nkiss = '{modem.address}'\nmtu = 240\n{settings}")
    return rig.restart(node)


def payloads(node, count):
    eventually(lambda: len(node.read_inbox(None).items) >= count)
    return sorted(message.body for message in node.read_inbox(None).items)


def test_readings_and_a_task_cross_two_real_tncs_that_are_joined_by_their_audio(rig):
    one, other = Direwolf(rig.enrol(), "one"), Direwolf(rig, "other")
    one.listen_to(other)
    other.listen_to(one)
    settings = "rate_bps = 9600\noverhead_us = 70000"
    post, sensor = start(rig, 1, one, settings), start(rig, 2, other, settings)
    bodies = [random.Random(size).randbytes(size) for size in (1, 30, 1500)]
    for body in bodies:
        sensor.send(Outgoing(1, body))
    post.send(Outgoing(2, b"\xc0\xdb" * 20, "task"))
    assert payloads(post, 3) == sorted(bodies)
    assert payloads(sensor, 1) == [b"\xc0\xdb" * 20]


@pytest.mark.parametrize("kind", [TcpMock, SerialMock])
def test_a_modem_that_is_missing_unplugged_or_garbled_costs_only_time(rig, channel, kind):
    ours, theirs = kind(channel, rig.enrol().folder), kind(channel, rig.folder)
    ours.unplug()
    post, sensor = start(rig, 1, theirs, FAST), start(rig, 2, ours, FAST)
    dice, bodies = random.Random(1), []

    def mangle(frame):
        cut, noise = dice.randrange(len(frame)), dice.randbytes(dice.choice([1, 40, 3000]))
        return dice.choice(
            [frame[:cut], frame[:cut] + noise + frame[cut + 1 :], noise + frame, frame * 2, *[frame] * 8]
        )

    ours.mangle = theirs.mangle = mangle
    for _ in range(3):
        (fault,) = eventually(lambda: [fault for fault in sensor.status()["faults"] if fault["part"] == "radio lora"])
        assert str(ours.address) in fault["cause"]
        for _ in range(10):
            bodies.append(random.Random(len(bodies)).randbytes(300))
            sensor.send(Outgoing(1, bodies[-1]))
        ours.plug_in()
        eventually(lambda: len(post.read_inbox(None).items) > len(bodies) - 10)
        ours.unplug()
    ours.plug_in()
    assert payloads(post, 30) == sorted(bodies)
    eventually(lambda: all(fault["part"] != "radio lora" for fault in sensor.status()["faults"]))
    assert max(size for _, size in ours.sent) <= 240


@pytest.mark.parametrize("loses_disk", [False, True])
def test_a_crash_loop_does_not_renew_the_duty_cycle(rig, channel, loses_disk):
    ours, theirs = TcpMock(channel, rig.enrol().folder), TcpMock(channel, rig.folder)
    start(rig, 1, theirs, FAST)
    born = time.monotonic()
    sensor = start(rig, 2, ours, f"{FAST}\nduty_cycle = 0.05")
    eventually(lambda: sensor.status()["neighbours"])
    eventually(lambda: sensor.status()["radios"][0]["airtime_left_s"] > 0.05 * (time.monotonic() - born) + 1)
    assert b"its duty cycle leaves" in rig.run("status", "--socket", rig.home(2) / "api.sock")
    rig.kill(2)
    began = time.monotonic()

    def airtime_s():
        return sum(0.0005 + (size + 16) * 8 / 250_000 for at, size in ours.sent if at > began)

    for _ in range(4):
        if loses_disk:
            shutil.rmtree(rig.home(2) / "data")
            (rig.home(2) / "data").mkdir()
        enough_s = airtime_s() + 0.1
        rig.restart(2).send(Outgoing(1, random.randbytes(60_000), "bulk"))
        eventually(lambda enough_s=enough_s: airtime_s() > enough_s)
        time.sleep(1)
        rig.kill(2)
    assert airtime_s() <= 0.05 * (time.monotonic() - began)


def test_a_service_keeps_its_savings_through_crashes_and_restores_and_spends_them_only_once(rig, channel):
    ours, theirs = TcpMock(channel, rig.enrol().folder), TcpMock(channel, rig.folder)
    rig.environment["RUNTIME_DIRECTORY"] = str(rig.folder)
    start(rig, 1, theirs, FAST)
    born = time.monotonic()
    sensor = start(rig, 2, ours, f"{FAST}\nduty_cycle = 0.002")
    gift_s = 0.08 * 0.002 * 3600
    eventually(lambda: sensor.status()["neighbours"])
    rig.kill(2)
    data, backup = rig.home(2) / "data", rig.folder / "backup"
    shutil.copytree(data, backup)
    sensor = rig.restart(2)
    assert sensor.status()["radios"][0]["airtime_left_s"] > gift_s / 2

    def airtime_s():
        return sum(0.0005 + size * 8 / 250_000 for _, size in ours.sent)

    for _ in range(3):
        sensor.send(Outgoing(1, random.randbytes(60_000), "bulk"))
        eventually(lambda: airtime_s() > gift_s / 2)
        time.sleep(2)
        rig.kill(2)
        shutil.rmtree(data)
        shutil.copytree(backup, data)
        sensor = rig.restart(2)
    assert airtime_s() <= gift_s + 0.002 * (time.monotonic() - born)


def test_a_serial_port_is_locked_and_gets_its_speed_back_if_another_program_changes_it(rig, channel):
    modem = SerialMock(channel, rig.enrol().folder)
    start(rig, 1, modem, FAST)
    eventually(lambda: modem.sent)
    with open(os.open(modem.address, os.O_RDWR | os.O_NOCTTY)) as port:
        with pytest.raises(BlockingIOError):
            fcntl.flock(port, fcntl.LOCK_EX | fcntl.LOCK_NB)
        own = termios.tcgetattr(port)
        termios.tcsetattr(port, termios.TCSANOW, [*own[:4], termios.B9600, termios.B9600, own[6]])
        eventually(lambda: termios.tcgetattr(port)[5] == own[5])


def test_a_post_calls_a_burnt_sensor_silent_before_its_modem_has_missed_it(rig, channel):
    lora = "rate_bps = 5470\noverhead_us = 20000"
    post = start(rig.enrol(), 1, TcpMock(channel, rig.folder), f"{lora}\n[post]\nsilent_after_s = 6")
    start(rig, 2, TcpMock(channel, rig.folder), lora)

    def state():
        return next(one["state"] for one in post.fleet_health() if one["node"] == 2)

    eventually(lambda: state() == "heard")
    rig.kill(2)
    eventually(lambda: state() == "silent")
    assert post.status()["neighbours"]
