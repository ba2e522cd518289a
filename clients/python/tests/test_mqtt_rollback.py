"""The MQTT bridge when the broker, or the whole post, goes back to an older state."""

import shutil
import signal

import pytest
import test_mqtt
from rig import eventually
from test_mqtt import task, texts_of_tasks
from test_mqtt_faults import Link, outcomes, start_device

from embermesh import Outgoing

broker = test_mqtt.broker


def leave_and_have_the_broker_save(rig, broker):
    broker.client.disconnect()
    broker.client.loop_stop()
    (rig.folder / "mosquitto.db").unlink(missing_ok=True)
    broker.process.send_signal(signal.SIGUSR1)
    eventually((rig.folder / "mosquitto.db").exists)


def restart_the_broker_and_return(broker, how):
    broker.process.send_signal(how)
    broker.process.wait()
    broker.start()
    broker.client.reconnect()
    broker.client.loop_start()


@pytest.mark.parametrize("post_dies_too", [False, True])
def test_what_a_killed_broker_had_acknowledged_is_published_again(rig, broker, post_dies_too):
    post, drone = start_device(rig, broker)
    post.send(Outgoing(3, "before"))
    eventually(lambda: broker.on("reading/1"))
    leave_and_have_the_broker_save(rig, broker)
    readings = post.send_batch([Outgoing(3, f"smoke={number}", receipt=True) for number in range(1500)])
    file = post.send(Outgoing(3, bytes(200_000), "bulk", receipt=True))
    tasks = post.send_batch([Outgoing(3, step, "task") for step in ("climb", "land")])
    first_look = drone.watch_reports(None).next
    own = drone.send(Outgoing(1, "late", receipt=True, lifetime_s=1))
    eventually(lambda: post.status()["reports_unread"] == 1503)
    eventually(lambda: [it.id for it in drone.watch_reports(first_look).items if it.id == own])
    eventually(lambda: not drone.status()["reports_unread"])
    if post_dies_too:
        broker.process.send_signal(signal.SIGSTOP)
        rig.kill(3)
    restart_the_broker_and_return(broker, signal.SIGKILL)
    if post_dies_too:
        rig.restart(3)
    eventually(lambda: {one["id"] for one in broker.on("reading/1")} >= set(readings))
    eventually(lambda: {one["id"] for one in broker.on("bulk/1")} == {file} and broker.on("report/1"))
    assert [one["id"] for one in eventually(lambda: broker.on("task/1")[1:] and broker.on("task/1"))] == tasks


def test_a_broker_that_was_stopped_in_good_order_is_sent_nothing_again(rig, broker):
    post, _ = start_device(rig, broker)
    leave_and_have_the_broker_save(rig, broker)
    first = post.send(Outgoing(3, "climb", "task"))
    eventually(lambda: outcomes(post, first))
    restart_the_broker_and_return(broker, signal.SIGTERM)
    post.send(Outgoing(3, "land", "task"))
    eventually(lambda: broker.on("task/1")[1:])
    assert [one["text"] for one in broker.on("task/1")] == ["climb", "land"]


def test_a_post_that_is_restored_whole_does_not_send_again_what_it_had_not_acknowledged(rig, broker):
    link = Link(broker, lambda sent, _: b'"key":"land"' not in sent or link.cut_for_good())
    broker.start_post(port=link.port)
    broker.await_subscription()
    rig.kill(1)
    shutil.copytree(rig.home(1), rig.folder / "backup", ignore=shutil.ignore_patterns("*.sock"))
    rig.restart(1)
    drone = rig.start(3)
    broker.publish(task("land"))
    eventually(lambda: drone.read_inbox(None).items and not link.is_up)
    rig.kill(1)
    shutil.rmtree(rig.home(1))
    shutil.copytree(rig.folder / "backup", rig.home(1))
    link.passes, link.is_up = lambda *_: True, True
    post = rig.restart(1)
    reply = eventually(lambda: broker.replies("land"))[0]
    assert (reply.get("refused", {}).get("cause"), texts_of_tasks(post)) == ("in_doubt", [])
