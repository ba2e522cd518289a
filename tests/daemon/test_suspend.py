"""A machine that is suspended: its processes stand still, and so does the monotonic clock, while the others go on."""

import signal
import socket
import subprocess
import time
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path
from xml.etree import ElementTree

import pytest
from rig import BINARY, eventually, free_port

from embermesh import Outgoing

ASLEEP_S = 20


@pytest.fixture
def asleep(rig):
    library, count = rig.folder / "asleep.so", rig.folder / "asleep"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("asleep.c")], check=True)
    count.write_bytes(b"\0")
    awake = rig.environment
    rig.environment = awake | {"LD_PRELOAD": str(library), "ASLEEP": str(count)}

    @contextmanager
    def suspend():
        """Suspends every process so far. Those that start meanwhile are on another machine."""
        sleepers, rig.environment = list(rig.processes), awake
        for process in sleepers:
            process.send_signal(signal.SIGSTOP)
        time.sleep(ASLEEP_S + 0.5)
        with count.open("r+b") as file:
            file.write(bytes([ASLEEP_S]))
        yield
        for process in sleepers:
            process.send_signal(signal.SIGCONT)

    return suspend


def test_a_post_counts_the_time_for_which_it_slept(rig, asleep):
    port = free_port()
    cot = f"[post.cot]\naddress = '127.0.0.1:{port}'\ntransport = 'tcp'\n"
    post, sensor = rig.enrol().start(1, cot), rig.start(2)
    before = time.time()
    sensor.send(Outgoing(1, "fire", "alert"))
    eventually(post.alerts)
    after = time.time()
    post.send(Outgoing(3, "stale", "task", lifetime_s=ASLEEP_S))
    rig.kill(2)
    eventually(lambda: not post.status()["neighbours"])
    with asleep():
        tak, drone = socket.create_server(("127.0.0.1", port)), rig.start(3)

    assert post.call("GET", "/v1/post/nodes/2")["properties"]["heard_s_ago"] >= ASLEEP_S
    post.send(Outgoing(3, "fresh", "task"))
    eventually(lambda: b"fresh" in [entry.body for entry in drone.read_inbox(None).items])
    assert b"stale" not in [entry.body for entry in drone.read_inbox(None).items]
    with tak, tak.accept()[0] as feed:
        events = b""
        while b"</event>" not in events.partition(b"-2-alert-")[2]:
            events += feed.recv(65536)
    event = next(one for one in events.split(b"</event>") if b"-2-alert-" in one)
    raised = datetime.fromisoformat(ElementTree.fromstring(event.strip() + b"</event>").attrib["time"])
    assert before - 2 <= raised.timestamp() <= after + 2


def test_a_gateway_does_not_forward_a_bundle_that_expired_while_it_slept(rig, asleep):
    """Node 3's gateway exports tasks to node 1's, which gives what it gets to node 2."""
    post, sensor, port = rig.enrol().start(1), rig.start(2), free_port()
    rig.start(3)

    def start_gateway(node, settings, peer):
        peer += "\nplaintext = true"
        (rig.home(node) / "gateway.toml").write_text(
            f"socket = 'api.sock'\nspool = 'spool'\n{settings}\n[[peers]]\n{peer}"
        )
        with (rig.home(node) / "log").open("w") as log:
            rig.spawn([BINARY, "gateway", "--settings", "gateway.toml"], cwd=rig.home(node), stderr=log)

    export = f"listen = '127.0.0.1:{port}'\nexport.to = 'ipn:2.3'"
    start_gateway(3, export, "id = 'ipn:1.0'\naccept_from = ['127.0.0.1']\nreaches = ['ipn:2']")
    post.send(Outgoing(3, "stale", "task", lifetime_s=ASLEEP_S))
    record = rig.home(3) / "spool/inbox.record"
    eventually(lambda: record.exists() and "-task-" in record.read_text())
    time.sleep(1)
    with asleep():
        start_gateway(1, "mesh = ['ipn:2']\nexport.to = 'ipn:3.1'", f"id = 'ipn:3.0'\nconnect = '127.0.0.1:{port}'")

    eventually(lambda: post.send(Outgoing(3, "fresh", "task")) and sensor.read_inbox(None, wait_s=1).items)
    assert {entry.body for entry in sensor.read_inbox(None).items} == {b"fresh"}
    assert "its lifetime is over" in (rig.home(3) / "log").read_text()
