"""An upgrade from 0.6.0, node by node, loses no result and no message between devices, and ends with none in plain text."""

import itertools
import json
import socket
import subprocess
from pathlib import Path

import pytest
from rig import BINARY, Rig, eventually, free_port

from embermesh import Message, Node, Outgoing, Result

POST, RELAY, SENSOR, TRUCK, OTHER_SENSOR = NODES = range(1, 6)


class Star:
    """Every node hears only the relay. The truck is an issuer."""

    def __init__(self, rig: Rig) -> None:
        release = subprocess.check_output([Path(__file__).parents[2] / ".ci/released", "34784444"], text=True).strip()
        members = "node,role,issuer\n1,post,yes\n2,sensor,no\n3,sensor,no\n4,truck,yes\n5,sensor,no\n"
        (rig.folder / "list.csv").write_text(members)
        for command in ["init", "fleet"], ["enrol", "fleet", "--list", "list.csv"]:
            subprocess.run([release, *command], cwd=rig.folder, check=True, stdout=subprocess.DEVNULL)
        radios = {node: f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}" for node in NODES}
        for node, address in radios.items():
            peers = json.dumps([radios[peer] for peer in NODES if (node == RELAY) != (peer == RELAY)])
            radio = f"[radios.field]\nrate_bps = 50000000\nmtu = 1400\nbind = '{address}'\npeers = {peers}\n"
            (rig.home(node) / "node.toml").write_text("[tuning]\npacking = false\n" + radio)
        self.rig = rig
        self.clients: dict[int, Node] = {node: rig.restart(node, release) for node in NODES}
        self.positions: dict[int, str | None] = dict.fromkeys(NODES)
        self.results: dict[str, Result] = {}

    def upgrade(self, node: int) -> None:
        self.rig.kill(node)
        self.clients[node] = self.rig.restart(node, BINARY)

    def receive(self, node: int) -> tuple[str, bytes | None]:
        def read() -> list[tuple[str, bytes | None]]:
            page = self.clients[node].read_inbox(self.positions[node], most=1, wait_s=1)
            self.positions[node] = page.next
            return [(it.id, it.body if isinstance(it, Message) else None) for it in page.items]

        [message] = eventually(read)
        self.clients[node].read_inbox(self.positions[node], most=1)
        return message

    def exchange(self, words: str) -> None:
        """The results stay unread, so that their issuers lodge them with the relay."""
        for issuer in POST, TRUCK:
            task = self.clients[issuer].send(Outgoing(SENSOR, b"report", class_="task"))
            assert self.receive(SENSOR) == (task, b"report")
            self.results[task] = Result(True, words)
            self.clients[SENSOR].finish(task, self.results[task])
        for source, to in (SENSOR, OTHER_SENSOR), (OTHER_SENSOR, SENSOR):
            assert (self.clients[source].send(Outgoing(to, words.encode())), words.encode()) == self.receive(to)

    def has_all_results(self) -> bool:
        reports = (report for issuer in (POST, TRUCK) for report in self.clients[issuer].read_reports(None).items)
        return {report.id: report.result for report in reports if report.result} == self.results


@pytest.mark.parametrize("order", [*itertools.permutations([POST, RELAY, SENSOR])], ids=str)
def test_results_and_readings_between_devices_arrive_at_each_step(rig: Rig, order: tuple[int, ...]) -> None:
    star = Star(rig)
    star.exchange("before the upgrade")
    for node in *order, TRUCK, OTHER_SENSOR:
        star.upgrade(node)
        star.exchange(f"after node {node}")
    eventually(star.has_all_results)


def test_a_result_and_a_reading_that_the_relay_keeps_are_legible_only_before_their_source_is_upgraded(rig: Rig) -> None:
    star = Star(rig)
    star.exchange("first")
    rig.kill(TRUCK)
    rig.kill(OTHER_SENSOR)
    task = list(star.results)[-1]

    def is_legible(words: str) -> bool:
        return any(words.encode() in path.read_bytes() for path in (rig.home(RELAY) / "data").iterdir())

    def leave(when: str) -> None:
        star.clients[SENSOR].finish(task, Result(True, f"a result from {when}"))
        star.clients[SENSOR].send(Outgoing(OTHER_SENSOR, f"a reading from {when}".encode()))

    def readings_kept() -> int:
        return sum(kind["messages"] for kind in star.clients[RELAY].status()["owed"] if kind["class"] == "reading")

    leave("before")
    eventually(lambda: is_legible("a result from before") and is_legible("a reading from before"))
    star.upgrade(SENSOR)
    star.clients[OTHER_SENSOR] = rig.restart(OTHER_SENSOR, BINARY)
    star.clients[TRUCK] = rig.restart(TRUCK, BINARY)
    star.receive(OTHER_SENSOR)
    star.exchange("second")
    eventually(lambda: readings_kept() == 0)
    rig.kill(TRUCK)
    rig.kill(OTHER_SENSOR)
    leave("after")
    eventually(lambda: readings_kept() == 1 and star.clients[SENSOR].status()["on_one_disk"] == 0)
    assert not is_legible("a result from after") and not is_legible("a reading from after")
