"""A node meets one of release 0.5.0 on every kind of radio, and the two agree on which to use."""

import socket
import subprocess
from pathlib import Path

import pytest
from modems import TcpMock
from rig import BINARY, eventually, free_port
from test_kiss import FAST, channel, payloads  # noqa: F401

from embermesh import Outgoing


@pytest.fixture(scope="module")
def previous():
    return subprocess.check_output([Path(__file__).parents[2] / ".ci/released", "8c097293"], text=True).strip()


@pytest.mark.parametrize("old", [1, 2])
@pytest.mark.parametrize("radios", ["free", "metered", "modem", "free modem", "metered modem", "free metered modem"])
def test_the_two_stay_on_the_first_of_their_radios(rig, channel, previous, radios, old):  # noqa: F811
    (rig.folder / "list.csv").write_text("node,role\n1,post\n2,sensor\n")
    for command in ["init", "fleet"], ["enrol", "fleet", "--list", "list.csv"]:
        subprocess.run([previous, *command], cwd=rig.folder, check=True, stdout=subprocess.DEVNULL)
    settings = {1: "", 2: ""}
    for name in radios.split():
        addresses = {node: f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}" for node in settings}
        for node in settings:
            if name == "modem":
                keys = f"{FAST}\nkiss = '{TcpMock(channel, rig.folder).address}'"
            else:
                keys = f"rate_bps = 1000000\nbind = '{addresses[node]}'\npeers = ['{addresses[3 - node]}']"
            settings[node] += f"[radios.{name}]\nmtu = 240\n{keys}\nmetered = {str(name == 'metered').lower()}\n"
    for node, text in settings.items():
        (rig.home(node) / "node.toml").write_text(text)
    post, sensor = (rig.restart(node, previous if node == old else BINARY) for node in settings)

    def lasting_radios(node):
        status = node.status()
        return [status["radios"][one["link"]["radio"]]["name"] for one in status["neighbours"] if one["met_s_ago"] > 15]

    eventually(lambda: lasting_radios(post) == lasting_radios(sensor) == radios.split()[:1])
    sensor.send(Outgoing(1, b"wind 40"))
    post.send(Outgoing(2, b"report", "task"))
    assert (payloads(post, 1), payloads(sensor, 1)) == ([b"wind 40"], [b"report"])
