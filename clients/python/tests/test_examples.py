"""The examples, and the loop of the manual, when the node is full, slow or away."""

import importlib.util
import sqlite3
import subprocess
import sys
import threading
import time

import pytest
from rig import eventually
from test_client import PACKAGE, example

from embermesh import FileBookmark, Message, Node, Outgoing, Recorder, Refused, Skipped, device


def test_the_sensor_still_raises_an_alert_once_its_readings_are_refused(rig):
    sensor = rig.enrol().start(2, "storage_bytes = 131072")
    hasty = Node(rig.home(2) / "api.sock", patience_s=0)
    for size in 2000, 100, 1:
        eventually(lambda size=size: isinstance(hasty.send_batch([Outgoing(1, bytes(size))])[0], Refused))
    program = "import os, sensor; sensor.measure = lambda: 9.0 * os.path.exists('fire'); sensor.main()"
    options = ["--socket", rig.home(2) / "api.sock", "--state=state", "--every-s=0.05", "--alert-above=8"]
    refused = sensor.status()["counters"]["submissions_refused"]
    paths = {"PYTHONPATH": f"{PACKAGE}:{PACKAGE / 'examples'}"}
    rig.spawn([sys.executable, "-Bc", program, *options], env=paths, cwd=rig.folder, stderr=subprocess.DEVNULL)
    eventually(lambda: sensor.status()["counters"]["submissions_refused"] > refused + 3)
    (rig.folder / "fire").touch()
    eventually(lambda: any(backlog["class"] == "alert" for backlog in sensor.status()["owed"]))


def load(name):
    spec = importlib.util.spec_from_file_location(name, PACKAGE / f"examples/{name}.py")
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return module


def test_a_result_that_is_refused_for_now_holds_up_none_for_another_issuer():
    class FullForOne:
        def finish(self, task, _):
            if task.startswith("1-"):
                raise Refused({"cause": "store_full", "message": "full", "retry": True})

    record = sqlite3.connect(":memory:")
    record.executescript(device.SCHEMA)
    tasks = [("1-3-task-00c0ffee1234-0",), ("2-3-task-00c0ffee1234-0",)]
    record.executemany("INSERT INTO untold VALUES (?, 1, '')", tasks)
    device.tell_results(FullForOne(), record)
    assert record.execute("SELECT task FROM untold").fetchall() == tasks[:1]


def test_the_runner_starts_a_task_without_waiting_for_a_node_that_has_gone(rig):
    post, _ = rig.enrol().start(1), rig.start(3)
    post.send(Outgoing(3, "drop", "task"))
    has_started = threading.Event()

    class Vanishing(Node):
        def read_inbox(self, position, **options):
            if options["most"] == 0:
                eventually((rig.folder / "started").exists)
                has_started.set()
            return super().read_inbox(position, **options)

    record, recorder = sqlite3.connect(":memory:"), Recorder(rig.folder / "ids")
    record.executescript(device.SCHEMA)
    node, program = Vanishing(rig.home(3) / "api.sock"), lambda _: (rig.folder / "started").touch()
    eventually(lambda: device.take_one(node, record, recorder, program, rig.folder) or has_started.is_set())


def test_the_runner_has_saved_whatever_else_its_source_is_told_was_delivered(rig):
    post, _ = rig.enrol().start(1), rig.start(3)
    bodies = {"alert": b"fire", "reading": b"", "bulk": bytes(range(256)) * 1000}
    sent = {post.send(Outgoing(3, body, class_, receipt=True)): body for class_, body in bodies.items()}
    example(rig, "task_runner.py", 3, "--record=record.db", "--", "true")
    eventually(lambda: {it.id for it in post.read_reports(None).items if it.outcome == "delivered"} == sent.keys())
    assert {file.name: file.read_bytes() for file in rig.folder.glob("record.db.received/*")} == sent


def test_following_starts_no_task_that_expired_while_an_earlier_one_ran(rig):
    post, drone = rig.enrol().start(1), rig.start(3)
    _, short = post.send_batch([Outgoing(3, "climb", "task"), Outgoing(3, "drop", "task", lifetime_s=5)])
    eventually(lambda: drone.read_inbox(None) and drone.status()["inbox_unread"] == 2)
    entries = drone.follow_inbox(FileBookmark(rig.folder / "position"), most=1000)
    assert isinstance(next(entries), Message)
    eventually(lambda: post.trace(short)["state"] in ("overdue", "expired"))
    time.sleep(1.1)
    assert isinstance(next(entries), Skipped)


def test_a_task_that_expires_behind_the_one_in_hand_is_reported_expired(rig):
    post, drone = rig.enrol().start(1), rig.start(3)
    _, short = post.send_batch([Outgoing(3, "climb", "task"), Outgoing(3, "drop", "task", lifetime_s=5)])
    eventually(lambda: drone.read_inbox(None, most=0) and drone.status()["inbox_unread"] == 2)
    entries = drone.follow_inbox(FileBookmark(rig.folder / "position"))
    next(entries)
    eventually(lambda: (short, "expired") in [(it.id, it.outcome) for it in post.read_reports(None).items])


def test_a_loop_that_is_closed_late_does_not_move_the_position_back(rig):
    post, sensor = rig.enrol().start(1), rig.start(2)
    sensor.send_batch([Outgoing(1, str(number)) for number in range(5)])
    eventually(lambda: len(post.read_inbox(None).items) == 5)
    bookmark = FileBookmark(rig.folder / "position")
    left, later = post.follow_inbox(bookmark), post.follow_inbox(bookmark)
    for entries, count in (left, 2), (later, 5):
        for _ in range(count):
            next(entries)
    later.close()
    position = bookmark.load()
    left.close()
    assert bookmark.load() == position


def test_the_manuals_loop_prints_or_saves_every_body_that_it_acknowledges(rig):
    post, _ = rig.enrol().start(1), rig.start(3)
    large = bytes(range(256)) * 1000
    sent = post.send_batch([Outgoing(3, "fire", "alert", receipt=True), Outgoing(3, large, "bulk", receipt=True)])
    program = (PACKAGE / "../../docs/python.md").read_text().split("```python\n")[1].split("```")[0]
    settings = {"PYTHONPATH": str(PACKAGE), "EMBERMESH_SOCKET": str(rig.home(3) / "api.sock")}
    loop = rig.spawn(
        [sys.executable, "-c", program], env=rig.environment | settings, cwd=rig.folder, stdout=subprocess.PIPE
    )
    eventually(lambda: {it.id for it in post.read_reports(None).items if it.outcome == "delivered"} == set(sent))
    loop.kill()
    assert (loop.communicate()[0], (rig.folder / sent[1]).read_bytes()) == (b"1 b'fire'\n", large)


def test_the_sensor_keeps_every_alert_that_it_raised_while_its_node_was_away(rig, monkeypatch):
    post, _ = rig.enrol().start(1, "[post]"), rig.start(2)
    rig.kill(2)
    sensor = load("sensor")

    def loads():
        yield from [7, 0, 8, 0]
        rig.restart(2)
        yield 0

    monkeypatch.setattr(sensor, "measure", loads().__next__)
    options = [f"--socket={rig.home(2)}/api.sock", f"--state={rig.folder}/sensor", "--every-s=0", "--alert-above=5"]
    monkeypatch.setattr(sys, "argv", ["sensor.py", *options])
    with pytest.raises(StopIteration):
        sensor.main()
    eventually(lambda: sorted(alert["body"]["text"] for alert in post.alerts()) == ['{"load": 7}', '{"load": 8}'])
