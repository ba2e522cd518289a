"""The two programs of docs/first-programs.md, as printed, through kills, lost replies and lost disks."""

import json
import random
import re
import shutil
import socket
import socketserver
import subprocess
import sys
import threading
from contextlib import suppress

import pytest
from rig import eventually
from test_client import PACKAGE

from embermesh import Error, GroupMessage, Outbox, Outgoing, Result, outbox

SENSOR, DEVICE = re.findall(r"```python\n(.*?)```", (PACKAGE / "../../docs/first-programs.md").read_text(), re.DOTALL)
# Runs the sensor unchanged. Each line of input is a reading's time and temperature, and ends the sleep before it.
STEPPED = """
import random, sys, threading, time
now = []
def step(_=None):
    now[:] = map(int, input().split())
def in_the_program(instead, otherwise):
    return lambda *given: (instead if threading.current_thread() is threading.main_thread() else otherwise)(*given)
step()
time.sleep = in_the_program(step, time.sleep)
time.time = in_the_program(lambda: now[0], time.time)
random.uniform = in_the_program(lambda *_: now[1], random.uniform)
exec(sys.argv[1], {})
"""
INTERRUPTED = Result(False, "interrupted; it may have run in part")


def start(rig, arguments, address=None, **options):
    settings = {"PYTHONPATH": str(PACKAGE), "EMBERMESH_SOCKET": str(address or rig.home(2) / "api.sock")}
    return rig.spawn([sys.executable, "-Bc", *arguments], env=rig.environment | settings, cwd=rig.folder, **options)


def start_sensor(rig, address=None, **options):
    return start(rig, [STEPPED, SENSOR], address, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, **options)


def measure(sensor, at, temp_c=30):
    print(at, temp_c, file=sensor.stdin, flush=True)
    assert json.loads(sensor.stdout.readline()) == {"time": at, "temp_c": temp_c}


def end(program):
    program.kill()
    program.wait()


def arrived(post, class_):
    return sorted(json.loads(it.body)["time"] for it in post.read_inbox(None).items if it.class_ == class_)


def change_disk(rig, disk):
    """Node 2 is killed, and starts on the `same` disk, an `empty` one, or the `old` one that `copied` left."""
    rig.kill(2)
    data, copy = rig.home(2) / "data", rig.folder / "copy"
    if disk == "copied":
        shutil.copytree(data, copy)
    elif disk != "same":
        shutil.rmtree(data)
        data.mkdir()
        if disk == "old":
            shutil.copytree(copy, data, dirs_exist_ok=True)
        else:
            (data / "lost").touch()
    return rig.restart(2)


def lose_replies(rig):
    """A way to node 2 that loses the reply to every submission."""

    class Relay(socketserver.StreamRequestHandler):
        def handle(self):
            head = b"".join(iter(lambda: self.rfile.readline() or b"\r\n", b"\r\n"))
            with suppress(OSError, TypeError), socket.socket(socket.AF_UNIX) as node:
                body = self.rfile.read(int(re.search(rb"Content-Length: (\d+)", head)[1]))
                node.connect(str(rig.home(2) / "api.sock"))
                node.sendall(head + b"Connection: close\r\n\r\n" + body)
                reply = node.makefile("rb").read()
                if b"/v1/batches" not in head:
                    self.wfile.write(reply)

    server = socketserver.ThreadingUnixStreamServer(str(rig.folder / "lossy.sock"), Relay)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return rig.folder / "lossy.sock"


@pytest.mark.parametrize("disk", ["same", "empty", "old"])
def test_a_sensor_that_is_killed_before_it_hears_of_an_acceptance_sends_nothing_twice(rig, disk):
    post, _ = rig.enrol().start(1), rig.start(2)
    change_disk(rig, "copied")
    measure(sensor := start_sensor(rig, lose_replies(rig)), 1, temp_c=64)
    eventually(lambda: arrived(post, "alert") and arrived(post, "reading"))
    end(sensor)
    change_disk(rig, disk)
    measure(start_sensor(rig), 2, temp_c=64)
    eventually(lambda: all({1, 2} <= set(arrived(post, class_)) for class_ in ("alert", "reading")))
    assert arrived(post, "alert") == arrived(post, "reading") == [1, 2]


def test_each_reading_that_the_sensor_printed_arrives_once_though_it_and_its_node_are_killed(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    sensor, chance = start_sensor(rig), random.Random(1)
    for at in range(200):
        measure(sensor, at)
        if chance.random() < 0.1:
            end(sensor)
            sensor = start_sensor(rig)
        if at % 40 == 10:
            rig.kill(2)
        elif at % 40 == 20:
            rig.restart(2)
    eventually(lambda: len(set(arrived(post, "reading"))) == 200)
    assert arrived(post, "reading") == list(range(200))


def test_the_device_runs_each_task_once_and_in_order_through_kills_and_lost_disks(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    log, tasks = rig.folder / "log", []

    def start_device():
        with log.open("a") as output:
            return start(rig, [DEVICE], stdout=output)

    def ran():
        return [int(number) for number in re.findall(r"photographing (\d+)", log.read_text())]

    def results():
        page = post.read_reports(None, most=10_000)
        return {report.id: report.result for report in page.items if report.result}

    device, killed = start_device(), []
    for fault in "program", "copied", "empty", "program", "old", "program", "same":
        first = len(tasks)
        tasks += post.send_batch([Outgoing(2, f"photograph {first + it}", "task") for it in range(40)])
        eventually(lambda first=first: max(ran(), default=0) > first)
        if fault == "program":
            end(device)
            killed.append(ran()[-1] + 1)
            device = start_device()
        else:
            change_disk(rig, fault)
    good, bad = post.send_batch([Outgoing(2, "photograph the ridge", "task"), Outgoing(2, "swim", "task")])
    eventually(lambda: {good, bad} <= results().keys())

    assert (results()[good], results()[bad]) == (Result(True, "photographed the ridge"), Result(False, "cannot swim"))
    assert ran() == sorted(set(ran()))
    # A kill can fall between the note of a task and its first act.
    for number in set(range(len(tasks))) - set(ran()):
        assert number in killed and results().get(tasks[number], INTERRUPTED) == INTERRUPTED


def test_a_second_copy_of_the_device_is_refused_and_the_first_saves_a_file_with_its_name(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    start(rig, [DEVICE])
    sent = post.send_to_group(GroupMessage([2], b"image", "bulk", name="v2.bin"))[2]
    saved = rig.folder / f"tasks.db.received/{sent}-v2.bin"
    eventually(saved.exists)
    assert saved.read_bytes() == b"image"
    assert b"another program is using tasks.db" in start(rig, [DEVICE], stderr=subprocess.PIPE).communicate()[1]


def test_an_outbox_that_is_full_of_readings_says_so_and_still_takes_an_alert(rig, monkeypatch):
    monkeypatch.setattr(outbox, "MOST_WAITING", 2)
    waiting = Outbox(rig.folder / "outbox.db", socket=rig.folder / "absent.sock")
    assert [waiting.send("smoke") for _ in range(3)] + [waiting.alert("fire")] == [True, True, False, True]
    with pytest.raises(ValueError, match="may have 2048"):
        waiting.alert(bytes(2049))
    with pytest.raises(Error, match="does not exist"):
        Outbox(rig.folder / "unmounted/outbox.db")


def test_a_reading_that_is_refused_for_good_is_kept_and_sent_after_a_later_start(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    measure(at_the_post := start_sensor(rig, rig.home(1) / "api.sock", stderr=subprocess.PIPE), 1)
    assert "kept until the next start" in at_the_post.stderr.readline()
    end(at_the_post)
    (rig.folder / "outbox.db.reports").unlink(missing_ok=True)
    measure(start_sensor(rig), 2)
    eventually(lambda: arrived(post, "reading") == [1, 2])
