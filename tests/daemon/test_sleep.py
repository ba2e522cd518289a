"""Sensors whose processes are stopped and continued, as a suspend would."""

import socket
import time

import pytest
from modems import TcpMock
from rig import eventually, free_port, next_entries

from embermesh import Outgoing, Skipped

# It notes when each sleep begins and ends. $2 is how much later than asked the machine wakes.
SUSPEND = """trap 'kill -CONT $PPID' EXIT TERM
began=$(date +%s.%N); kill -STOP $PPID; sleep $1 $2; echo $began $(date +%s.%N) >>naps"""


def power(period_s, *command):
    return f"[power]\nwake_every = '{period_s}s'\n" + (f"sleep_command = {list(command)}\n" if command else "")


def suspending(rig, period_s, late_s=0):
    (rig.folder / "suspend").write_text(SUSPEND)
    return power(period_s, "sh", str(rig.folder / "suspend"), "{seconds}", str(late_s))


def naps(rig, node):
    path = rig.home(node) / "naps"
    return [tuple(map(float, line.split())) for line in path.read_text().splitlines()] if path.exists() else []


def ip_radios(_rig):
    addresses = [f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}" for _ in range(3)]
    peers = [addresses[1:2], addresses[::2], addresses[1:2]]
    return [f"rate_bps = 1000000\nmtu = 1200\nbind = '{addresses[n]}'\npeers = {peers[n]}" for n in range(3)], []


def kiss_radios(rig):
    modems = [TcpMock([], rig.folder) for _ in range(3)]
    for modem, heard_by in zip(modems, [modems[1:2], modems[::2], modems[1:2]], strict=True):
        modem.channel = heard_by
    return [f"rate_bps = 50000\nmtu = 240\noverhead_us = 2000\nkiss = '{one.address}'" for one in modems], modems


@pytest.mark.parametrize("radios_of", [ip_radios, kiss_radios])
def test_two_sensors_that_sleep_27_s_in_30_relay_for_one_another(rig, request, radios_of):
    radios, modems = radios_of(rig.enrol("1,post,,\n2,sensor,,\n3,sensor,,\n"))
    for modem in modems:
        request.addfinalizer(modem.unplug)
    nodes = []
    for node, radio in enumerate(radios, 1):
        (rig.home(node) / "node.toml").write_text((suspending(rig, 30) if node > 1 else "") + f"[radios.one]\n{radio}")
        nodes.append(rig.restart(node))
        time.sleep(4 * (node == 2))
    post, relay, far = nodes
    eventually(lambda: naps(rig, 2))
    eventually(lambda: all(any(end - start >= 27 for start, end in naps(rig, node)) for node in (2, 3)))

    post.send(Outgoing(3, "report", "task", lifetime_s=600))
    far.send(Outgoing(1, "wind 40"))
    eventually(lambda: post.read_inbox(None).items)
    slept = len(naps(rig, 2))
    eventually(lambda: len(naps(rig, 2)) > slept + 1)
    assert [entry.body for entry in next_entries(far, None, wait_s=0).items] == [b"report"]
    for node, sensor in (2, relay), (3, far):
        status = sensor.status()
        assert all(one["met_s_ago"] > status["uptime_s"] - 40 for one in status["neighbours"]), status
        assert len(status["neighbours"]) == 4 - node and not status["time_is_guessed"]
        assert [fault["part"] for fault in status["faults"]] == ["power"]


def test_a_lifetime_runs_on_through_sleep_and_the_post_learns_of_the_time_awake(rig):
    post, sensor = rig.enrol().start(1, "[post]\n"), rig.start(2, suspending(rig, 6, late_s=0.7))
    stale = post.send(Outgoing(2, "stale", "task", lifetime_s=35))
    fresh = post.send(Outgoing(2, "fresh", "task", lifetime_s=600))
    eventually(lambda: sum(end - start for start, end in naps(rig, 2)) > 22)
    entries = next_entries(sensor, None, wait_s=0).items
    assert [(entry.id, isinstance(entry, Skipped)) for entry in entries] == [(stale, True), (fresh, False)]
    sensor.send_batch([Outgoing(1, bytes(300)) for _ in range(20)])
    health = eventually(lambda: post.call("GET", "/v1/post/health")["nodes"][0]["health"])
    assert 10 < health["awake_percent"] < 90


@pytest.mark.parametrize(
    ("script", "fault"),
    [("exit 3", "exit status: 3"), ("sleep 60", "has not returned"), ("", None), (None, "cannot run")],
)
def test_a_command_that_fails_hangs_returns_early_or_is_missing_costs_only_power(rig, script, fault):
    command = ["./missing"] if script is None else ["sh", "-c", f"echo >>runs; {script}"]
    post, sensor = rig.enrol().start(1), rig.start(2, power(3, *command, "{milliseconds}"))
    runs = rig.home(2) / "runs"
    runs.touch()
    eventually(lambda: any(fault in one["cause"] for one in sensor.status()["faults"]) if fault else runs.read_text())
    post.send(Outgoing(2, "report", "task"))
    sensor.send(Outgoing(1, "wind 40"))
    eventually(lambda: post.read_inbox(None).items and sensor.read_inbox(None).items)
    assert len(runs.read_text()) < sensor.status()["uptime_s"] - 10


def test_an_application_wakes_its_sensor_and_keeps_it_awake_but_status_does_not(rig):
    sensor = rig.enrol().start(2, power(3))
    eventually(lambda: (sensor.status()["sleeps_for_s"] or 0) > 2 and sensor.status()["sleeps_for_s"])
    sensor.stay_awake(600)
    asleep_ms = sensor.status()["counters"]["asleep_ms"]
    time.sleep(7)
    assert sensor.status()["counters"]["asleep_ms"] == asleep_ms
    rig.run("power", "--stay-awake", "0s", "--socket", rig.home(2) / "api.sock")
    eventually(lambda: b"now asleep" in rig.run("status", "--socket", rig.home(2) / "api.sock"))


def test_a_command_that_is_slow_to_switch_the_radio_on_is_left_to_finish(rig, tmp_path):
    # The next sleep's command can outlive the node, so it writes outside the folder that the rig then deletes.
    script = f"cd {tmp_path}; trap 'sleep 3; touch on; exit' TERM; touch off; sleep 60 & wait"
    sensor = rig.enrol().start(2, power(10, "sh", "-c", script, "{milliseconds}"))
    eventually((tmp_path / "off").exists)
    sensor.read_inbox(None)
    eventually((tmp_path / "on").exists)
