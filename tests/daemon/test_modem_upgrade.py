"""A valley on modems loses nothing while it is upgraded. From 0.6.0, whose modems meet no later release's, it is in two parts."""

import shutil
import subprocess
from collections import Counter
from collections.abc import Iterable
from typing import Literal

import pytest
from modems import Mock, TcpMock
from rig import BINARY, Rig, eventually
from test_kiss import FAST, channel  # noqa: F401

from embermesh import Message, Node, Outgoing

POST, *SENSORS = NODES = range(1, 7)
BURNT = SENSORS[-1]


class Valley:
    """A post and five sensors that all hear each other, and begin on the `release`."""

    def __init__(self, rig: Rig, modems: list[Mock], release: str) -> None:
        (rig.folder / "list.csv").write_text("node,role\n1,post\n" + "".join(f"{node},sensor\n" for node in SENSORS))
        for command in ["init", "fleet"], ["enrol", "fleet", "--list", "list.csv"]:
            subprocess.run([release, *command], cwd=rig.folder, check=True, stdout=subprocess.DEVNULL)
        for node in NODES:
            modem = TcpMock(modems, rig.folder)
            (rig.home(node) / "node.toml").write_text(f"[radios.lora]\nkiss = '{modem.address}'\nmtu = 240\n{FAST}")
        self.rig, self.binaries = rig, dict.fromkeys(NODES, release)
        self.clients: dict[int, Node] = {node: rig.restart(node, release) for node in NODES}
        self.sent: dict[int, list[tuple[int, bytes | None]]] = {node: [] for node in NODES}
        self.received: dict[int, list[tuple[int, bytes | None]]] = {node: [] for node in NODES}
        self.positions: dict[int, str | None] = dict.fromkeys(NODES)

    def restart(self, node: int) -> None:
        self.rig.kill(node)
        self.clients[node] = self.rig.restart(node, self.binaries[node])

    def upgrade(self, node: int) -> None:
        self.binaries[node] = BINARY
        self.restart(node)

    def burn(self, node: int) -> None:
        self.rig.kill(node)
        shutil.rmtree(self.rig.home(node) / "data")
        del self.clients[node], self.binaries[node]

    def side_of(self, node: int) -> set[int]:
        return {other for other, binary in self.binaries.items() if binary == self.binaries[node]}

    def send(self, source: int, to: int, class_: Literal["reading", "task"] = "reading") -> None:
        body = f"number {len(self.sent[to])} for node {to}".encode()
        self.clients[source].send(Outgoing(to, body, class_=class_))
        self.sent[to].append((source, body))

    def talk(self) -> None:
        for sensor in self.clients.keys() - {POST}:
            for _ in range(5):
                self.send(sensor, POST)
            if sensor != BURNT:
                self.send(POST, sensor, "task")

    def has_delivered_among(self, nodes: Iterable[int]) -> bool:
        for node, client in self.clients.items():
            page = client.read_inbox(self.positions[node])
            self.positions[node] = page.next
            self.received[node] += [(it.source, it.body) for it in page.items if isinstance(it, Message)]
        among = set(nodes)
        return all(it in self.received[to] for to in among for it in self.sent[to] if it[0] in among)

    def problems(self, node: int) -> dict[int, str]:
        return {stranger["node"]: stranger["problem"] for stranger in self.clients[node].status()["strangers"]}


@pytest.mark.parametrize("stages", [[[1], [2, 3], [4, 5]], [[2, 3], [1], [4, 5]], [[2], [3, 4], [5, 1]]], ids=str)
def test_each_part_of_a_valley_works_beside_the_other_and_no_kill_loses_anything(
    rig: Rig,
    channel: list[Mock],  # noqa: F811
    release_0_6: str,
    stages: list[list[int]],
) -> None:
    valley = Valley(rig, channel, release_0_6)
    valley.talk()
    eventually(lambda: valley.has_delivered_among(NODES))
    for number, stage in enumerate(stages):
        for node in stage:
            valley.talk()
            valley.upgrade(node)
        for node in list(valley.clients):
            valley.talk()
            valley.restart(node)
        # Each part goes on with its work amid the other's frames.
        eventually(lambda: valley.has_delivered_among(valley.side_of(POST)))
        for node in valley.clients.keys() - valley.side_of(POST):
            if len(valley.side_of(node)) > 1:
                eventually(lambda node=node: valley.clients[node].status()["on_one_disk"] == 0)
        for node, client in valley.clients.items():
            assert {neighbour["node"] for neighbour in client.status()["neighbours"]} < valley.side_of(node)
        if number == len(stages) - 2:
            eventually(lambda: valley.clients[BURNT].status()["on_one_disk"] == 0)
            valley.burn(BURNT)
    eventually(lambda: valley.has_delivered_among(NODES))
    assert Counter(valley.received.pop(POST)) == Counter(valley.sent.pop(POST))
    assert valley.received == valley.sent, "tasks come once and in order"


@pytest.mark.parametrize("order", [[1, 2, 3, 4, 5], [2, 3, 1, 4, 5]], ids=str)
def test_a_valley_of_the_last_release_stays_whole_at_each_step(
    rig: Rig,
    channel: list[Mock],  # noqa: F811
    last_release: str,
    order: list[int],
) -> None:
    valley = Valley(rig, channel, last_release)
    for node in order:
        valley.talk()
        valley.upgrade(node)
        valley.talk()
        valley.restart(order[-node])
        eventually(lambda: valley.has_delivered_among(NODES))
    assert Counter(valley.received.pop(POST)) == Counter(valley.sent.pop(POST))
    assert valley.received == valley.sent, "tasks come once and in order"


def test_status_says_on_both_sides_which_node_to_upgrade(
    rig: Rig,
    channel: list[Mock],  # noqa: F811
    release_0_6: str,
) -> None:
    valley = Valley(rig, channel, release_0_6)
    valley.upgrade(POST)
    eventually(lambda: 2 in valley.problems(POST) and POST in valley.problems(2))
    assert valley.problems(POST)[2] == "node 2 runs release 0.6.0 or an older one on its modem: upgrade that node"
    assert valley.problems(2)[POST].endswith("upgrade this node")
