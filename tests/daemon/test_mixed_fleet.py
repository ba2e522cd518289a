"""A fleet that release 0.4.0 founded is upgraded from the last release. A post, a truck and a sensor stand in a line."""

import itertools
import json
import shutil
import socket
import subprocess

import pytest
from rig import BINARY, PATIENCE_S, eventually, free_port

from embermesh import GroupMessage, Node, Outgoing

POST, TRUCK, SENSOR = 1, 2, 3


class Line:
    def __init__(self, rig, last_release):
        self.rig, self.clients, self.numbers = rig, {}, itertools.count()
        self.owed, self.positions = {POST: {}, SENSOR: {}}, {}
        (rig.folder / "list.csv").write_text("node,role\n1,post\n2,truck\n3,sensor\n")
        rig.found_as_of_0_4_0()
        subprocess.run([last_release, "enrol", "fleet", "--list", "list.csv"], cwd=rig.folder, check=True)
        radios = {node: f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}" for node in (POST, TRUCK, SENSOR)}
        for node, address in radios.items():
            peers = json.dumps([radios[peer] for peer in radios if abs(peer - node) == 1])
            radio = f"[radios.field]\nrate_bps = 50000000\nmtu = 1400\nbind = '{address}'\npeers = {peers}\n"
            (rig.home(node) / "node.toml").write_text(radio)
            self.start(node, last_release)

    def start(self, node, binary):
        if node in self.rig.nodes:
            self.rig.kill(node)
        self.rig.nodes[node] = self.rig.spawn([binary, "node", "--settings", "node.toml"], cwd=self.rig.home(node))
        self.clients[node] = Node(self.rig.home(node) / "api.sock", patience_s=PATIENCE_S)

    def reading(self):
        number = next(self.numbers)
        return json.dumps({"station": "north ridge", "seq": number, "air_temp_c": 20 + number % 7 / 2}).encode()

    def send(self):
        file = b"".join(self.reading() for _ in range(500))
        kinds = [("reading", self.reading()) for _ in range(30)] + [("bulk", file), ("task", self.reading() * 50)]
        for kind, body in kinds:
            source, to = (POST, SENSOR) if kind == "task" else (SENSOR, POST)
            self.owed[to][self.clients[source].send(Outgoing(to, body, class_=kind))] = body

    def has_delivered(self):
        for node, owed in self.owed.items():
            page = self.clients[node].read_inbox(self.positions.get(node))
            self.positions[node] = page.next
            assert all(owed.pop(message.id) == message.body for message in page.items)
        return not any(self.owed.values()) and not any(self.owes(node) for node in self.clients)

    def owes(self, node):
        return sum(kind["messages"] for kind in self.clients[node].status()["owed"] if kind["class"] != "control")

    def exchange(self):
        self.send()
        eventually(self.has_delivered)

    def stores_plain_text(self, node):
        return any(b"north ridge" in path.read_bytes() for path in (self.rig.home(node) / "data").iterdir())


@pytest.mark.parametrize("order", list(itertools.permutations([POST, TRUCK, SENSOR])), ids=str)
def test_everything_arrives_at_each_step_of_an_upgrade(rig, last_release, order):
    line = Line(rig, last_release)
    for node in order:
        line.send()
        line.start(node, BINARY)
        line.exchange()
        line.exchange()
    for node in POST, SENSOR:
        counters = line.clients[node].status()["counters"]
        assert counters["bytes_after_packing"] < counters["bytes_before_packing"]


@pytest.mark.parametrize("upgrades", [False, True])
def test_an_old_truck_cannot_read_the_only_copies_and_delivers_them(rig, last_release, upgrades):
    line = Line(rig, last_release)
    for node in POST, SENSOR:
        line.start(node, BINARY)
    line.exchange()
    rig.kill(TRUCK)
    shutil.rmtree(rig.home(TRUCK) / "data")
    subprocess.run([last_release, "enrol", "fleet", "--replace", str(TRUCK)], cwd=rig.folder, check=True)
    line.send()
    rig.kill(POST)
    line.start(TRUCK, last_release)
    eventually(lambda: line.clients[SENSOR].status()["on_one_disk"] == 0 and line.owes(TRUCK) == 31)
    rig.kill(SENSOR)
    del line.owed[SENSOR], line.clients[SENSOR]
    rig.kill(TRUCK)
    assert not line.stores_plain_text(TRUCK)
    line.start(TRUCK, BINARY if upgrades else last_release)
    line.start(POST, BINARY)
    eventually(lambda: line.has_delivered() or not line.owed[POST])


def test_a_groups_tasks_and_files_reach_an_old_member_and_a_new_one_behind_it(rig, last_release):
    line = Line(rig, last_release)
    line.owed[TRUCK] = {}
    for node in POST, SENSOR:
        line.start(node, BINARY)
    for _ in range(2):
        for kind, body in ("task", line.reading()), ("task", line.reading() * 50), ("bulk", line.reading() * 500):
            message = GroupMessage([TRUCK, SENSOR], body, kind, name="v2.bin" if kind == "bulk" else None)
            for member, accepted in line.clients[POST].send_to_group(message).items():
                line.owed[member][accepted] = body
        eventually(line.has_delivered)
