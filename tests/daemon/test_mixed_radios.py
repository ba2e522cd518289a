"""Two nodes with several kinds of radio agree on which to use. With an earlier release, that is never a modem."""

import socket
import subprocess

import pytest
from modems import TcpMock
from rig import BINARY, eventually, free_port
from test_kiss import FAST, channel, payloads  # noqa: F401

from embermesh import Outgoing

RADIOS = ["free", "metered", "modem", "free modem", "metered modem", "free metered modem"]
CASES = [(radios, old) for radios in RADIOS for old in (None, 1, 2) if old is None or radios != "modem"]


@pytest.mark.parametrize(("radios", "old"), CASES)
def test_the_two_stay_on_the_best_of_their_radios(rig, channel, release_0_5, radios, old):  # noqa: F811
    (rig.folder / "list.csv").write_text("node,role\n1,post\n2,sensor\n")
    for command in ["init", "fleet"], ["enrol", "fleet", "--list", "list.csv"]:
        subprocess.run([release_0_5, *command], cwd=rig.folder, check=True, stdout=subprocess.DEVNULL)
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
    post, sensor = (rig.restart(node, release_0_5 if node == old else BINARY) for node in settings)

    def lasting_radios(node):
        status = node.status()
        return [status["radios"][one["link"]["radio"]]["name"] for one in status["neighbours"] if one["met_s_ago"] > 15]

    ranks = ["free", "modem", "metered"] if old is None else ["free", "metered"]
    best = next(name for name in ranks if name in radios.split())
    eventually(lambda: lasting_radios(post) == lasting_radios(sensor) == [best])
    sensor.send(Outgoing(1, b"wind 40"))
    post.send(Outgoing(2, b"report", "task"))
    assert (payloads(post, 1), payloads(sensor, 1)) == ([b"wind 40"], [b"report"])
