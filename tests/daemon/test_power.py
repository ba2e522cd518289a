"""Sensors that spare their batteries, and radios whose bytes are paid for."""

import random
import socket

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


@pytest.mark.parametrize("later", [["sat"], ["bgan", "cell", "sat"], ["lte", "sat"], ["sat", "wwan"]])
def test_a_count_stays_with_its_radio_when_it_is_renamed_or_another_is_removed_or_added(rig, later):
    names_of_the_used = ("cell", "lte", "wwan")

    def start_with(names):
        radio = "rate_bps = 2000000\nmtu = 1400\nbind = '127.0.0.1:0'\nmetered = true\nbytes_a_day = 1_000_000\n"
        nowhere = f"127.0.0.1:{nobody.getsockname()[1]}"
        peers = {name: rig.radios[1] if name in names_of_the_used else nowhere for name in names}
        settings = "".join(f"[radios.{name}]\n{radio}peers = ['{peer}']\n" for name, peer in peers.items())
        (rig.home(3) / "node.toml").write_text(settings)
        return rig.restart(3)

    with socket.socket(type=socket.SOCK_DGRAM) as nobody:
        nobody.bind(("127.0.0.1", 0))
        post, drone = rig.enrol().start(1), start_with(["cell", "sat"])
        drone.send(Outgoing(1, random.Random(1).randbytes(300_000), "bulk"))
        eventually(lambda: post.read_inbox(None).items)
        rig.kill(3)
        radios = start_with(later).status()["radios"]
    is_used = {radio["name"]: radio["allowance"]["left_bytes"] < 700_000 for radio in radios}
    assert is_used == {name: name in names_of_the_used for name in later}


@pytest.mark.parametrize(
    "spare_bytes, later", [(200_000, ["lte", "sky"]), (200_000, ["sky"]), (1_000_000, ["lte", "sky"])]
)
def test_a_renamed_radio_takes_no_count_of_another_that_goes_with_it(rig, spare_bytes, later):
    def start_with(names):
        radio = "rate_bps = 2000000\nmtu = 1400\nbind = '127.0.0.1:0'\nmetered = true\n"
        used = f"bytes_a_day = 1_000_000\npeers = ['{rig.radios[1]}']\n"
        spare = f"bytes_a_day = {spare_bytes}\npeers = ['127.0.0.1:{nobody.getsockname()[1]}']\n"
        settings = (f"[radios.{name}]\n{radio}{used if name in ('cell', 'lte') else spare}" for name in names)
        (rig.home(3) / "node.toml").write_text("".join(settings))
        return rig.restart(3)

    with socket.socket(type=socket.SOCK_DGRAM) as nobody:
        nobody.bind(("127.0.0.1", 0))
        post, drone = rig.enrol().start(1), start_with(["cell", "sat"])
        drone.send(Outgoing(1, random.Random(1).randbytes(300_000), "bulk"))
        eventually(lambda: post.read_inbox(None).items)
        rig.kill(3)
        allowances = {radio["name"]: radio["allowance"] for radio in start_with(later).status()["radios"]}
    is_used = {name: it["bytes_a_day"] - it["left_bytes"] > 100_000 for name, it in allowances.items()}
    assert is_used == {name: name == "lte" for name in later}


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
