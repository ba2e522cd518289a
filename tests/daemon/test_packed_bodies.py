"""Bodies of many shapes arrive byte for byte through faults. A post, a truck and a sensor stand in a line."""

import io
import itertools
import json
import random
import shutil
import socket
import struct

import pytest
from rig import eventually, free_port

from embermesh import Message, Outgoing, Refused

POST, TRUCK, SENSOR, NEWCOMER = 1, 2, 3, 4
SECRET = b"north ridge"


def bodies():
    dice = random.Random(1)
    for number in itertools.count():
        value = dice.choice([20 + number % 7 / 4] * 20 + [-0.0, 1e300, 2**64, -(2**63), "007", None])
        flat = json.dumps({"station": SECRET.decode(), "seq": number, "air_temp_c": value}).encode()
        yield [
            flat,
            b"%s,%05d,%.2f,-0.0,+1,0x%x\r\n" % (SECRET, number, dice.gauss(0, 1), number),
            struct.pack("<11sIfq", SECRET, number, dice.random(), -number),
            (flat * 80)[: dice.choice([0, 1, 2047, 2048, 2049, 4097])],
            SECRET + dice.randbytes(dice.randrange(300)),
        ][number // 40 % 5]


class Line:
    def __init__(self, rig):
        self.rig, self.bodies, self.positions = rig.enrol("1,post\n2,truck\n3,sensor\n"), bodies(), {}
        self.sent, self.read = {}, set()
        self.radios = {node: f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}" for node in (POST, TRUCK, SENSOR, NEWCOMER)}
        self.clients = {node: self.start(node) for node in (POST, TRUCK, SENSOR)}

    def start(self, node):
        peers = json.dumps([address for peer, address in self.radios.items() if (peer == TRUCK) != (node == TRUCK)])
        radio = f"[radios.field]\nrate_bps = 50000000\nmtu = 1400\nbind = '{self.radios[node]}'\npeers = {peers}\n"
        (self.rig.home(node) / "node.toml").write_text(radio)
        return self.rig.restart(node)

    def send(self, sensor=SENSOR, tasks=10):
        """Returns the sensor's messages, by their ids."""
        file = b"".join(itertools.islice(self.bodies, 120))[:60_000]
        messages = [Outgoing(POST, body) for body in itertools.islice(self.bodies, 200)]
        accepted = {self.clients[sensor].send(one): one for one in [*messages, Outgoing(POST, file, class_="bulk")]}
        self.sent |= {id_: one.body for id_, one in accepted.items()}
        for body in itertools.islice(self.bodies, tasks):
            self.sent[self.clients[POST].send(Outgoing(sensor, body, class_="task"))] = body
        return accepted

    def has_delivered(self):
        for node, client in self.clients.items():
            page = client.read_inbox(self.positions.get(node))
            self.positions[node] = page.next
            for message in page.items:
                assert isinstance(message, Message) and message.id not in self.read
                assert message.body == self.sent[message.id] and message.size == len(message.body)
                self.read.add(message.id)
        return self.read == self.sent.keys()

    def owes(self, node):
        return sum(kind["messages"] for kind in self.clients[node].status()["owed"] if kind["class"] != "control")

    def strand(self, sensor=SENSOR):
        """Leaves a backlog on the sensor and the truck, with the post down."""
        self.rig.kill(POST)
        accepted = self.send(sensor, tasks=0)
        eventually(lambda: self.clients[sensor].status()["on_one_disk"] == 0)
        self.rig.kill(TRUCK)
        assert not any(SECRET in path.read_bytes() for path in (self.rig.home(TRUCK) / "data").iterdir())
        self.rig.restart(TRUCK)
        return accepted

    def publish(self, decree):
        self.rig.run("publish", "--socket", self.rig.home(POST) / "api.sock", f"fleet/decrees/{decree}")

    def reboot(self, node):
        self.rig.kill(node)
        self.rig.restart(node)

    def replace(self, node):
        self.rig.kill(node)
        shutil.rmtree(self.rig.home(node) / "data")
        self.rig.run("enrol", "fleet", "--replace", str(node))
        self.rig.restart(node)

    def quarantined(self):
        found = {}
        for one in self.clients[POST].quarantine():
            try:
                self.clients[POST].download(one, saved := io.BytesIO())
            except Refused as refusal:
                # A file's version gets a new name as more of its pieces come.
                assert refusal.cause == "unknown_message"
                return None
            found[one.id] = saved.getvalue()
        return found


@pytest.fixture
def line(rig):
    line = Line(rig)
    line.send()
    eventually(lambda: line.has_delivered() and not any(map(line.owes, line.clients)))
    # A task whose receipt the post has yet to sync would hold up later ones, once its device is wiped.
    eventually(lambda: sum(one.outcome == "delivered" for one in line.clients[POST].read_reports(None).items) == 10)
    return line


def test_through_kills(line):
    for node in [POST, TRUCK, SENSOR] * 3:
        line.send()
        line.reboot(node)
    eventually(line.has_delivered)


@pytest.mark.parametrize("node", [POST, TRUCK, SENSOR])
@pytest.mark.parametrize("is_restored", [False, True])
def test_through_a_lost_disk_and_retries(rig, line, node, is_restored):
    rig.kill(node)
    shutil.copytree(rig.home(node) / "data", rig.folder / "copy")
    rig.restart(node)
    accepted = line.strand()
    if is_restored:
        rig.kill(node)
        shutil.rmtree(rig.home(node) / "data")
        shutil.copytree(rig.folder / "copy", rig.home(node) / "data")
        rig.restart(node)
    else:
        line.replace(node)
    # In another order, the source learns other patterns.
    for id_ in list(accepted)[::-2]:
        assert line.clients[SENSOR].send(accepted[id_]) == id_
    line.reboot(POST)
    if node == POST and not is_restored:
        assert not line.has_delivered()
        eventually(lambda: line.clients[POST].status()["in_doubt"] == len(accepted))
        line.clients[POST].settle_doubts(lacks=list(accepted))
    eventually(line.has_delivered)


@pytest.mark.parametrize("node", [POST, SENSOR])
def test_through_new_keys(rig, line, node):
    line.strand()
    rig.kill(TRUCK)
    rig.restart(POST)
    line.send(tasks=400)
    rig.run("rotate", "fleet", str(node))
    line.reboot(node)
    line.publish(f"announce-{node}-1")
    line.publish(f"revoke-{node}-0")
    rig.restart(TRUCK)
    line.send()
    eventually(line.has_delivered)


@pytest.mark.parametrize("was_in_inbox", [False, True])
def test_the_quarantine_keeps_them_through_a_restart(rig, line, was_in_inbox):
    expected = {id_: line.sent.pop(id_) for id_ in line.strand()}
    rig.kill(SENSOR)
    if not was_in_inbox:
        rig.kill(TRUCK)
    rig.restart(POST)
    eventually(lambda: not was_in_inbox or line.owes(POST) == len(expected))
    rig.run("revoke", "fleet", str(SENSOR))
    line.publish("revoke-3-0")
    line.reboot(TRUCK)
    eventually(lambda: line.quarantined() == expected)
    rig.kill(TRUCK)
    line.reboot(POST)
    assert not line.clients[POST].read_inbox(line.positions[POST]).items
    rig.restart(TRUCK)
    eventually(lambda: line.quarantined() == expected)
    line.replace(SENSOR)
    line.publish("announce-3-1")
    line.send()
    eventually(line.has_delivered)


def test_with_a_node_that_is_enrolled_later(rig, line):
    rig.enrol_more("4,sensor\n")
    line.publish("announce-4-0")
    line.clients[NEWCOMER] = line.start(NEWCOMER)
    for _ in range(2):
        line.send(NEWCOMER, tasks=200)
        eventually(line.has_delivered)
    line.strand(NEWCOMER)
    rig.restart(POST)
    eventually(line.has_delivered)
