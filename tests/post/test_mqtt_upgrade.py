"""An MQTT task that a post of 0.6.0 has booked runs once, whichever node is upgraded, and when."""

import functools
import shutil
import subprocess
from pathlib import Path

import pytest
import rig as rigs
import test_mqtt
from test_mqtt import lose_the_nodes_disk, task
from test_mqtt_rollback import crash_while_it_waits_for_the_broker, run_until

from embermesh import Outgoing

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


@pytest.mark.parametrize("order", ["DP-", "D-P", "-DP", "P-D", "-P", "P-"])
def test_an_overtaken_task_runs_once_though_a_copy_sends_it_again(rig, broker, old, order):
    """`order` says whether the device and the post are upgraded before the restore or after it."""

    def start_the_post(upgraded, last):
        if "D" in upgraded:
            rig.kill(3)
            rig.restart(3, binary=NEW)
        post = rig.restart(1, binary=NEW if "P" in upgraded else old)
        run_until(drone, "climb")
        post.send(Outgoing(3, last, "task"))
        return run_until(drone, last)

    def overtake_it(post):
        post.send(Outgoing(3, "local", "task"))
        run_until(drone, "local")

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
