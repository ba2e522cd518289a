"""Nodes that set up their own radios, each against a stand-in for the firmware or the chip."""

import csv
import json
import socket
import subprocess
import threading
import time

import pytest
from playwright.sync_api import expect
from rig import eventually, free_port
from standins import Ether, RNode
from standins.ether import JAM_DBM, Channel
from valley import KINDS, POST, Valley, configure, plug_in

from embermesh import Outgoing

PRESET = "lora-sf7-500"


@pytest.fixture
def ether(rig):
    ether = Ether()
    yield ether
    rig.close()
    ether.close()
    assert ether.errors == []
    # A MeshCore modem refuses a frame if its notice is very late, or the node has just been killed.
    assert {misuse for it in ether.stations if it.driver != "meshcore" for misuse in it.misuses} == set()


def start(rig, node, station, preset=PRESET, more=""):
    configure(rig, node, station, preset, more)
    return rig.restart(node)


def pair(rig, ether, kinds, preset=PRESET):
    stations = [plug_in(kind, ether, rig.folder) for kind in kinds]
    rig.enrol()
    return [start(rig, node, station, preset) for node, station in enumerate(stations, 1)]


def passes(sensor, post, body):
    sensor.send(Outgoing(1, body, "alert"))
    position = None

    def has_come():
        nonlocal position
        page = post.read_inbox(position, wait_s=1)
        position = page.next
        return body in [message.body for message in page.items]

    eventually(has_come)


def fault(node):
    return "".join(fault["cause"] for fault in node.status()["faults"] if fault["part"] == "radio lora")


@pytest.mark.parametrize(
    ("kinds", "preset"),
    [
        (["rnode-usb", "rnode-wifi"], "lora-sf9-500"),
        (["rnode-wifi", "meshcore"], "lora-sf7-250"),
        (["meshcore", "sx1262"], "lora-sf7-500"),
        (["sx1262", "rnode-usb"], "lora-sf5-500"),
        (["sx1262", "sx1262"], "fsk-50"),
    ],
)
def test_a_radio_from_the_box_is_set_up_and_is_so_again_after_a_reset(rig, ether, kinds, preset):
    post, sensor = pair(rig, ether, kinds, preset)
    passes(sensor, post, bytes(range(256)))
    for station in ether.stations:
        ether.call(station.reset)
        passes(sensor, post, b"after the reset of %d" % station.number)
    frames = [frame for station in ether.stations for frame in station.sent]
    assert {(round(frame.channel.hz, -3), frame.power_dbm) for frame in frames} == {(920_500_000, 20)}
    for station in ether.stations:
        frame = station.sent[0]
        channel, size = frame.channel, len(frame.data)
        more_s = (
            channel.lora_s(0, 241) - channel.lora_s(0, size) if channel.factor else 8 * (241 - size) / channel.width
        )
        said = rig.run("check", "--settings", rig.home(station.number) / "node.toml")
        assert b" %d ms for a full frame" % (1e3 * (frame.airtime_s + more_s)) in said
    for node in post, sensor:
        signal = eventually(lambda node=node: next((it["link"]["signal"] for it in node.status()["neighbours"]), None))
        assert (signal["rssi_dbm"], signal["snr_db"]) == (-80, None if "fsk" in preset else 12)
        eventually(lambda node=node: node.status()["radios"][0]["noise_dbm"] == -112 and not fault(node))


@pytest.mark.parametrize("kind", KINDS[1:])
def test_a_jam_is_named_and_nothing_from_before_it_is_sent_after_it(rig, ether, kind):
    post, sensor = pair(rig, ether, [kind, kind])
    passes(sensor, post, b"before")
    station, ether.is_jammed = ether.stations[1], True
    boots, began = station.boots, time.monotonic()
    sensor.send(Outgoing(1, b"during", "alert"))
    eventually(lambda: "it is jammed" in fault(sensor))
    eventually(lambda: sensor.status()["radios"][0]["noise_dbm"] == JAM_DBM)
    # An RNode holds its frames in a jam, and the others send theirs.
    eventually(lambda: station.boots > boots if isinstance(station, RNode) else station.sent[-1].handed_at > began)
    ether.is_jammed, ended = False, time.monotonic()
    passes(sensor, post, b"after")
    assert all(frame.handed_at > began + 1 for frame in station.sent if frame.sent_at > ended)
    eventually(lambda: not fault(sensor))


def test_an_rnode_that_has_a_saved_channel_and_old_frames_is_retuned_and_drops_them(rig, ether):
    station = RNode(ether, rig.enrol().folder / "tty", saved=Channel(915_000_000, 125_000, 9))
    eventually(lambda: station.running)
    station.most_dbm = 17
    ether.call(lambda: station.queue.append((0, b"from an earlier process")))
    start(rig, 2, station)
    frame = eventually(lambda: station.sent)[0]
    assert frame.channel.matches(Channel(920_500_000, 500_000, 7)) and frame.power_dbm == 17 and frame.handed_at


def test_a_meshcore_modem_that_restarts_just_before_a_frame_never_sends_on_its_own_channel(rig, ether):
    post, sensor = pair(rig, ether, ["sx1262", "meshcore"])
    station = ether.stations[1]
    for _ in range(6):
        station.restarts_due = 1
        passes(sensor, post, b"after boot %d" % station.boots)
        eventually(lambda: not station.restarts_due)
    assert {frame.channel.hz for frame in station.sent} == {920_500_000}


def test_a_stock_rnode_on_plain_kiss_is_named(rig, ether):
    station = RNode(ether, rig.enrol().folder / "tty")
    settings = f"[radios.lora]\nkiss = '{station.address}'\nrate_bps = 5470\nmtu = 240\noverhead_us = 20000"
    (rig.home(2) / "node.toml").write_text(settings)
    sensor = rig.restart(2)
    eventually(lambda: 'an RNode whose radio is off; use `driver = "rnode"`' in fault(sensor))


@pytest.mark.parametrize(
    ("kind", "flaw", "words"),
    [
        ("rnode-usb", {"is_hung": True}, "silent"),
        ("meshcore", {"is_hung": True}, "silent"),
        ("meshcore", {"fails_to_send": True}, "fails to send"),
        ("sx1262", {"is_wired": False}, "silent"),
    ],
)
def test_a_modem_that_breaks_is_named_and_is_taken_up_again(rig, ether, kind, flaw, words):
    post, sensor = pair(rig, ether, ["sx1262", kind])
    passes(sensor, post, b"before")
    station, boots = ether.stations[1], ether.stations[1].boots
    vars(station).update(flaw)
    sensor.send(Outgoing(1, b"meanwhile", "alert"))
    # That fault lasts only a second, since the node mends it.
    eventually(lambda: words in fault(sensor) or ("fails_to_send" in flaw and station.boots > boots))
    vars(station).update({name: not value for name, value in flaw.items()})
    passes(sensor, post, b"after")
    eventually(lambda: not fault(sensor))


def test_a_modem_that_picks_up_signals_and_no_frames_is_named_deaf(rig, ether):
    station, other = (plug_in("sx1262", ether, rig.folder) for _ in range(2))
    sensor = start(rig.enrol(), 2, station)

    async def talk_on_another_preset():
        while True:
            await other.transmit(Channel(920_500_000, 500_000, 9), 20, b"", ether.chance.uniform(0.2, 0.6), 0)
            await other.transmit(Channel(915_000_000, 500_000, 9), 20, b"", ether.chance.uniform(0.2, 0.6), 0)

    ether.call(lambda: ether.spawn(talk_on_another_preset()))
    eventually(lambda: "it is deaf" in fault(sensor))


@pytest.mark.parametrize(("right", "wrong"), [("tcxo_volts = 1.8", ""), ("dio1 = 16", "dio1 = 5")])
def test_a_wrong_setting_for_an_sx1262s_board_is_named(rig, ether, right, wrong):
    configure(rig.enrol(), 2, plug_in("sx1262", ether, rig.folder), PRESET)
    settings = rig.home(2) / "node.toml"
    settings.write_text(settings.read_text().replace(right, wrong))
    sensor = rig.restart(2)
    eventually(lambda: right.split()[0] in fault(sensor))


def test_signals_show_in_the_status_the_metrics_the_console_and_a_range_test(rig, ether, page):
    stations = [plug_in("meshcore", ether, rig.enrol().folder), plug_in("sx1262", ether, rig.folder)]
    rig.secret(1, "token", rig.token)
    console = f"[post]\n[api.tcp]\nlisten = '127.0.0.1:{rig.console_port}'\ntoken_file = 'token'"
    post, sensor = start(rig, 1, stations[0], more=console), start(rig, 2, stations[1])
    passes(sensor, post, b"here")
    assert b"signal -80 dBm, SNR 12.0 dB" in rig.run("status", "-s", rig.home(1) / "api.sock")
    page.goto(f"http://127.0.0.1:{rig.console_port}/console#token={rig.token}")
    expect(page.locator("#signals td").nth(2)).to_have_text("-80 dBm")
    expect(page.locator("#signals td").nth(4)).to_have_text("-112 dBm")
    metrics = page.request.get(
        page.url.split("/console")[0] + "/metrics", headers={"Authorization": f"Bearer {rig.token}"}
    )
    assert 'embermesh_link_rssi_dbm{neighbour="2"} -80' in metrics.text()

    def gpsd(server):
        with server, server.accept()[0] as line:
            line.recv(100)
            line.sendall(b'{"class":"VERSION"}\n')
            while walking.is_set():
                line.sendall(json.dumps({"class": "TPV", "mode": 3, "lat": 38.5, "lon": -122.7}).encode() + b"\n")
                time.sleep(0.2)

    def has_row(**cells):
        rows = list(csv.DictReader(log.read_text().splitlines())) if log.exists() else []
        return rows and cells.items() <= rows[-1].items()

    (walking := threading.Event()).set()
    log, port = rig.folder / "walk.csv", free_port()
    threading.Thread(target=gpsd, args=[socket.create_server(("127.0.0.1", port))], daemon=True).start()
    walk = f"range-test -s {rig.home(2)}/api.sock --to 1 --every 1s --csv {log} --gpsd 127.0.0.1:{port}"
    rig.spawn([rig.nodes[2].args[0], *walk.split()], stdout=subprocess.DEVNULL)
    for ether.path_loss_db in 110, 125, 105:
        eventually(lambda: has_row(rssi_dbm=f"{20 - ether.path_loss_db}.0", latitude="38.500000", node="1"))
    walking.clear()
    ether.hears = lambda *_: False
    eventually(lambda: has_row(rssi_dbm="", latitude="", noise_dbm="-112.0"))


@pytest.mark.parametrize(
    ("kinds", "preset"), [(KINDS[:2], "lora-sf6-500"), (["meshcore"], "lora-sf6-500"), (["sx1262"], "fsk-50")]
)
def test_a_valley_keeps_its_promises_through_a_jam_a_reset_and_a_kill(rig, ether, kinds, preset):
    valley = Valley(rig, ether, kinds, preset)
    valley.send_a_round()
    valley.run_until(lambda: len(valley.arrivals) > len(valley.sent) / 2)
    ether.is_jammed = True
    valley.send_a_round()
    valley.run_until(lambda: "it is jammed" in fault(valley.nodes[POST]))
    ether.is_jammed = False
    valley.run_until(lambda: len(valley.arrivals) > len(valley.sent) / 2)
    valley.reset_a_modem_and_kill_a_relay()
    valley.send_a_round()
    valley.run_until(valley.is_settled)
    valley.check()
