"""The MQTT bridge when the broker, or the whole post, goes back to an older state."""

import shutil
import signal

import pytest
import test_mqtt
from rig import eventually
from test_mqtt import lose_the_nodes_disk, subscribe_only_to, task, texts_of_tasks
from test_mqtt_faults import Link, outcomes, start_device

from embermesh import Outgoing

broker = test_mqtt.broker

PING = b"\xc0\0"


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


def send_and_await_receipts(post, *messages):
    ids = post.send_batch(messages)
    eventually(lambda: all(outcomes(post, it) for it in ids))


def texts_once(broker, topic, last):
    eventually(lambda: last in [one["text"] for one in broker.on(topic)])
    return list(dict.fromkeys(one["text"] for one in broker.on(topic)))


def cut_the_power(rig, broker, node):
    broker.process.send_signal(signal.SIGSTOP)
    rig.kill(node)
    broker.process.kill()


def test_a_kill_is_noticed_though_the_bridge_has_reconnected_since_it_last_published(rig, broker):
    def await_idleness():
        eventually(lambda: sent_by_bridge[-2:] == [PING, PING])

    sent_by_bridge = []
    link = Link(broker, lambda sent, _: sent_by_bridge.append(sent) or True)
    post, _ = start_device(rig, broker, link.port)
    leave_and_have_the_broker_save(rig, broker)
    send_and_await_receipts(post, Outgoing(3, "climb", "task"))
    await_idleness()
    link.cut()
    sent_by_bridge.clear()
    await_idleness()
    link.is_up = False
    restart_the_broker_and_return(broker, signal.SIGKILL)
    link.is_up = True
    post.send(Outgoing(3, "land", "task"))
    assert texts_once(broker, "task/1", "land") == ["climb", "land"]


def test_tasks_that_passed_a_reading_are_published_again_by_a_later_start(rig, broker):
    subscribe_only_to(broker, "embermesh/1/task/#")
    post, drone = start_device(rig, broker)
    leave_and_have_the_broker_save(rig, broker)
    post.send(Outgoing(3, "smoke=41"))
    eventually(lambda: drone.status()["inbox_unread"])
    send_and_await_receipts(post, Outgoing(3, "climb", "task"), Outgoing(3, "turn", "task"))
    cut_the_power(rig, broker, 3)
    restart_the_broker_and_return(broker, signal.SIGKILL)
    rig.restart(3)
    post.send(Outgoing(3, "land", "task"))
    assert texts_once(broker, "task/1", "land") == ["climb", "turn", "land"]


def test_readings_that_nobody_wants_again_hold_up_no_task_and_wait_for_their_subscriber(rig, broker):
    subscribe_only_to(broker, "embermesh/1/task/#")
    post, _ = start_device(rig, broker)
    leave_and_have_the_broker_save(rig, broker)
    broker.client.reconnect()
    broker.client.loop_start()
    subscribe_only_to(broker, "embermesh/1/reading/#")
    readings = post.send_batch([Outgoing(3, f"smoke={number}", receipt=True) for number in range(1200)])
    eventually(lambda: post.status()["reports_unread"] == len(readings))
    broker.client.disconnect()
    broker.client.loop_stop()
    post.send(Outgoing(3, "climb", "task"))
    eventually(lambda: post.status()["reports_unread"] > len(readings))
    broker.seen.clear()
    restart_the_broker_and_return(broker, signal.SIGKILL)
    post.send(Outgoing(3, "land", "task"))
    assert (texts_once(broker, "task/1", "land"), broker.on("reading/1")) == (["climb", "land"], [])
    broker.client.subscribe("embermesh/1/reading/#", qos=1)
    eventually(lambda: {one["id"] for one in broker.on("reading/1")} == set(readings))


def test_a_task_that_expired_while_the_post_was_off_is_not_published_again(rig, broker):
    post, _ = start_device(rig, broker)
    leave_and_have_the_broker_save(rig, broker)
    send_and_await_receipts(post, Outgoing(3, "climb", "task"))
    send_and_await_receipts(post, Outgoing(3, "drop", "task", lifetime_s=600), Outgoing(3, "turn", "task"))
    cut_the_power(rig, broker, 3)
    rig.kill(1)
    restart_the_broker_and_return(broker, signal.SIGKILL)
    restart_later(rig, 3, 900)
    restart_later(rig, 1, 900).send(Outgoing(3, "land", "task"))
    assert texts_once(broker, "task/1", "land") == ["climb", "turn", "land"]


def restart_later(rig, node, seconds):
    rig.secret(node, "offset", str(seconds))
    settings = rig.home(node) / "node.toml"
    # With an undo journal, the node takes its machine to have been off too.
    settings.write_text(f"faults = {{ clock_offset_file = 'offset', undo_journal = 'undo' }}\n{settings.read_text()}")
    return rig.restart(node)


def test_a_task_that_a_killed_broker_gives_again_hours_later_is_sent_once(rig, broker):
    broker.start_post()
    broker.await_subscription()
    broker.publish(task("climb"))
    eventually(lambda: broker.replies("climb"))
    rig.kill(1)
    broker.publish(task("drop"))
    leave_and_have_the_broker_save(rig, broker)
    broker.client.reconnect()
    broker.client.loop_start()
    rig.restart(1)
    first = eventually(lambda: broker.replies("drop"))[0]
    cut_the_power(rig, broker, 1)
    broker.client.disconnect()
    broker.client.loop_stop()
    broker.seen.clear()
    restart_the_broker_and_return(broker, signal.SIGKILL)
    # The node cannot prove the two hours, so its own key would hide that the post's has lapsed.
    lose_the_nodes_disk(rig)
    restart_later(rig, 1, 7200)
    assert eventually(lambda: broker.replies("drop"))[0]["id"] == first["id"]
