"""A group's file spreads among real processes that are killed and wiped meanwhile, or that run the last release."""

import io
import json
import random
import shutil
import socket
import subprocess

import pytest
from rig import BINARY, PATIENCE_S, eventually, free_port

from embermesh import GroupMessage, Node

POST, RELAY, NEAR, FAR = 1, 2, 3, 4
FILE = random.Random(1).randbytes(1_500_000)


class Line:
    """A post and three sensors, each of which hears only those beside it."""

    def __init__(self, rig, founder, binaries):
        self.rig, self.clients = rig, {}
        (rig.folder / "list.csv").write_text("node,role\n1,post\n2,sensor\n3,sensor\n4,sensor\n")
        for command in ["init", "fleet"], ["enrol", "fleet", "--list", "list.csv"]:
            subprocess.run([founder, *command], cwd=rig.folder, check=True, stdout=subprocess.DEVNULL)
        radios = {node: f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}" for node in (POST, RELAY, NEAR, FAR)}
        for node, address in radios.items():
            peers = json.dumps([radios[peer] for peer in radios if abs(peer - node) == 1])
            radio = f"[radios.field]\nrate_bps = 2000000\nmtu = 1400\nbind = '{address}'\npeers = {peers}\n"
            (rig.home(node) / "node.toml").write_text(radio)
            self.start(node, binaries.get(node, BINARY))

    def start(self, node, binary=BINARY):
        self.rig.nodes[node] = self.rig.spawn([binary, "node", "--settings", "node.toml"], cwd=self.rig.home(node))
        self.clients[node] = Node(self.rig.home(node) / "api.sock", patience_s=PATIENCE_S)

    def send(self, members):
        return self.clients[POST].send_to_group(GroupMessage(members, FILE, class_="bulk"))

    def stored(self, node):
        return self.clients[node].status()["store_use"]["group_files"]

    def receive(self, node, message_id):
        client, file = self.clients[node], io.BytesIO()
        page = eventually(lambda: (page := client.read_inbox(None, wait_s=1)).items and page)
        assert [message.id for message in page.items] == [message_id]
        client.download(page.items[0], file)
        assert file.getvalue() == FILE
        client.read_inbox(page.next, most=0)
        eventually(lambda: self.clients[POST].trace(message_id)["state"] == "delivered")


def test_members_that_are_killed_and_wiped_in_mid_transfer_get_it_once(rig):
    line = Line(rig, BINARY, {})
    ids = line.send([RELAY, NEAR, FAR])
    assert len(FILE) < line.stored(POST) < 1.1 * len(FILE)
    eventually(lambda: line.stored(FAR) > len(FILE) / 10)
    rig.kill(RELAY)
    assert line.stored(FAR) < len(FILE)
    rig.kill(NEAR)
    shutil.rmtree(rig.home(NEAR) / "data")
    (rig.home(NEAR) / "data").mkdir()
    line.start(RELAY)
    line.start(NEAR)
    line.receive(RELAY, ids[RELAY])
    line.receive(FAR, ids[FAR])
    line.clients[NEAR].read_inbox(None)
    eventually(lambda: line.clients[NEAR].doubts() == [ids[NEAR]])
    line.clients[NEAR].settle_doubts(lacks=[ids[NEAR]])
    line.receive(NEAR, ids[NEAR])
    eventually(lambda: not any(line.stored(node) for node in line.clients))


@pytest.mark.parametrize("members", [[NEAR, FAR], [RELAY, NEAR, FAR]], ids=["relay", "member"])
def test_it_gets_past_an_old_relay_and_to_an_old_member(rig, last_release, members):
    line = Line(rig, last_release, {RELAY: last_release})
    ids = line.send(members)
    assert line.stored(POST) > len(FILE)
    for node in members:
        line.receive(node, ids[node])
    eventually(lambda: not any(line.stored(node) for node in (POST, NEAR, FAR)))
