"""An MQTT task that a post of 0.6.0 has booked runs once, whichever node is upgraded, and when."""

import functools
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
import rig as rigs
import test_mqtt
from test_mqtt import lose_the_nodes_disk, task
from test_mqtt_faults import Link
from test_mqtt_rollback import crash_while_it_waits_for_the_broker, run_until

from embermesh import Outgoing, Skipped

broker = test_mqtt.broker
NEW = rigs.BINARY


@pytest.fixture(scope="module")
def old():
    return subprocess.check_output([Path(__file__).parents[2] / ".ci/released", "34784444"], text=True).strip()


@pytest.fixture
def rig(rig, old, monkeypatch):
    """Enrols and starts its nodes with 0.6.0, unless it is given another binary."""
    monkeypatch.setattr(rigs, "BINARY", old)
    monkeypatch.setattr(rig, "restart", functools.partial(rig.restart, binary=old))
    return rig


def copy_the_post(rig):
    shutil.copytree(rig.home(1), rig.folder / "backup", ignore=shutil.ignore_patterns("*.sock"))


def restore_the_post(rig):
    rig.kill(1)
    shutil.rmtree(rig.home(1))
    shutil.copytree(rig.folder / "backup", rig.home(1))


def tasks_once_it_has(device, last):
    """Presents no position, since that would acknowledge the earlier tasks and hide them from the next call."""

    def read():
        bodies = [entry.body.decode() for entry in device.read_inbox(None).items if not isinstance(entry, Skipped)]
        return last in bodies and bodies

    return rigs.eventually(read)


@pytest.mark.parametrize("order", ["DP-", "D-P", "-DP", "P-D", "-P", "P-"])
def test_an_overtaken_task_runs_once_though_a_copy_sends_it_again(rig, broker, old, order):
    """`order` says whether the device and the post are upgraded before the restore or after it."""

    def start_the_post(upgraded, last):
        if "D" in upgraded:
            rig.kill(3)
            rig.restart(3, binary=NEW)
        post = rig.restart(1, binary=NEW if "P" in upgraded else old)
        tasks_once_it_has(drone, "climb")
        post.send(Outgoing(3, last, "task"))
        return tasks_once_it_has(drone, last)

    def overtake_it(post):
        post.send(Outgoing(3, "local", "task"))
        tasks_once_it_has(drone, "local")

    drone = rig.start(3)
    crash_while_it_waits_for_the_broker(rig, broker, task("climb"), first=task("first", to=2), meanwhile=overtake_it)
    copy_the_post(rig)
    assert start_the_post(order.split("-")[0], "turn")[-2:] == ["climb", "turn"]
    restore_the_post(rig)
    assert start_the_post(order, "land").count("climb") == 1


def test_a_first_try_that_named_no_errand_keeps_its_id_at_a_post_that_has_lost_its_disk(rig, broker):
    rig.start(3)
    rig.kill(3)
    drone = rig.restart(3, binary=NEW)
    crash_while_it_waits_for_the_broker(rig, broker, task("climb"), first=task("first", to=2))
    lose_the_nodes_disk(rig)
    rig.restart(1, binary=NEW).send(Outgoing(3, "land", "task"))
    tasks = rigs.eventually(lambda: (items := drone.read_inbox(None).items)[1:] and items)
    starts = {one.id.split("-")[3] for one in tasks}
    assert ([one.body for one in tasks], len(starts)) == ([b"climb", b"land"], 2)


@pytest.mark.parametrize("device_follows", [False, True])
def test_an_old_device_runs_a_task_once_though_a_new_posts_node_loses_its_disk_as_it_sends(rig, broker, device_follows):
    def copy_the_post_as_it_waits(sent, _):
        saved = b"".join(it.read_bytes() for it in (rig.home(1) / "post").rglob("*") if it.is_file())
        if b"/mark/" in sent and b"climb" in saved and not (rig.folder / "backup").exists():
            rig.nodes[1].send_signal(signal.SIGSTOP)
            os.waitpid(rig.nodes[1].pid, os.WUNTRACED)
            copy_the_post(rig)
            rig.nodes[1].send_signal(signal.SIGCONT)
        return True

    link, drone = Link(broker), rig.start(3)
    broker.start_post(port=link.port)
    rig.kill(1)
    rig.restart(1, binary=NEW)
    broker.await_subscription()
    link.passes = copy_the_post_as_it_waits
    broker.publish(task("climb"))
    page = rigs.eventually(lambda: (page := drone.read_inbox(None)).items and page)
    link.passes = lambda *_: True
    drone.read_inbox(page.next)
    if device_follows:
        rig.kill(3)
        rig.restart(3, binary=NEW)
    # The post's folder is then as a crash would have left it just after the task went out.
    restore_the_post(rig)
    shutil.rmtree(rig.home(1) / "data")
    rig.run("enrol", "fleet", "--replace", "1")
    rig.restart(1, binary=NEW).send(Outgoing(3, "land", "task"))
    assert ([one.body for one in page.items], run_until(drone, "land", page.next)) == ([b"climb"], ["land"])
