"""Real nodes, and other servers, as processes on loopback."""

import contextlib
import itertools
import os
import secrets
import shutil
import socket
import subprocess
import tarfile
import time
from pathlib import Path

from embermesh import Node

BINARY = os.environ.get("EMBERMESH_BINARY", str(Path(__file__).parents[1] / "target/debug/embermesh"))
FIXTURES = Path(__file__).parents[1] / "fixtures"
PATIENCE_S = 120  # It only turns a hang into a failure.
# Each worker has its own ports, below those that the kernel hands out, so nobody takes one before its server starts.
FIRST_PORT = 11_000 + 400 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:])
PORTS = itertools.cycle(range(FIRST_PORT, FIRST_PORT + 400))


def eventually(holds, due_in_s=0):
    deadline = time.monotonic() + due_in_s + PATIENCE_S
    while not (value := holds()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.02)
    return value


def next_entries(node, position, wait_s=PATIENCE_S):
    """The next page of the inbox that has any. An empty one comes before it, for a reader with no record."""
    while not (page := node.read_inbox(position, wait_s=wait_s)).items:
        assert page.next != position, "nothing came"
        position = page.next
    return page


def await_growth(items, by):
    target = len(items) + by
    eventually(lambda: len(items) > target)


def free_port(kind=socket.SOCK_STREAM):
    while True:
        with socket.socket(type=kind) as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port := next(PORTS)))
            return port


class Rig:
    """Node 1 is a post, and every other node hears only that one."""

    def __init__(self, folder):
        self.folder, self.processes, self.nodes, self.radios = folder, [], {}, {}
        self.token, self.console_port = secrets.token_hex(), free_port()
        self.environment = os.environ | {"XDG_STATE_HOME": str(folder / "state")}

    def enrol(self, members="1,post,38.5,-122.7\n2,sensor,38.51,-122.71\n3,drone,,\n"):
        self.run("init", "fleet")
        return self.enrol_more(members)

    def found_as_of_0_4_0(self):
        """The fleet has no joint key, and its authority writes the credentials that release did."""
        self.run("init", "fleet")
        with tarfile.open(FIXTURES / "0.4.0.tar.gz") as archive:
            (self.folder / "fleet/authority").write_bytes(archive.extractfile("authority").read())
        return self

    def unpack(self, fixture, fleet="."):
        """Takes a fixture's fleet for its own. Returns the settings by which a node's clock shows a minute later."""
        (stored := self.folder / "stored").mkdir()
        subprocess.run(["tar", "-xzf", FIXTURES / f"{fixture}.tar.gz"], cwd=stored, check=True)
        self.written_at = int((stored / "written-at").read_text())
        (self.folder / "offset").write_text(str(self.written_at + 60 - int(time.time())))
        (stored / fleet).rename(self.folder / "fleet")
        return f"battery_clock = true\nfaults.clock_offset_file = '{self.folder}/offset'\n"

    def enrol_more(self, members):
        (self.folder / "list.csv").write_text("node,role,latitude,longitude,name\n" + members)
        self.run("enrol", "fleet", "--list", "list.csv")
        return self

    def run(self, *arguments):
        command = [BINARY, *arguments]
        return subprocess.run(command, cwd=self.folder, env=self.environment, check=True, stdout=subprocess.PIPE).stdout

    def home(self, node):
        return self.folder / "fleet/nodes" / str(node)

    def secret(self, node, name, text):
        (self.home(node) / name).touch(0o600)
        (self.home(node) / name).write_text(text)

    def start(self, node, settings="", tcp=""):
        for one in {1, node} - self.radios.keys():
            self.radios[one] = f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}"
        settings += f"\n[radios.field]\nrate_bps = 50000000\nmtu = 1400\nbind = '{self.radios[node]}'\n"
        if node == 1:
            self.secret(1, "token", self.token)
            settings += f"[api.tcp]\nlisten = '127.0.0.1:{self.console_port}'\ntoken_file = 'token'\n{tcp}"
        else:
            settings += f"peers = ['{self.radios[1]}']\n"
        (self.home(node) / "node.toml").write_text(settings)
        return self.restart(node)

    def restart(self, node, binary=BINARY):
        self.nodes[node] = self.spawn([binary, "node", "--settings", "node.toml"], cwd=self.home(node))
        client = Node(self.home(node) / "api.sock", patience_s=PATIENCE_S)
        client.status()
        return client

    def kill(self, node):
        self.nodes[node].kill()
        self.nodes[node].wait()

    def replace_post(self):
        """Node 1 starts again with neither its disk nor its post's folder."""
        self.kill(1)
        for folder in "data", "post":
            shutil.rmtree(self.home(1) / folder)
        self.run("enrol", "fleet", "--replace", "1")
        return self.restart(1)

    def spawn(self, command, **options):
        self.processes.append(subprocess.Popen(command, **{"env": self.environment} | options))
        return self.processes[-1]

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
