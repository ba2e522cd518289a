"""The MQTT bridge when the broker, or the whole post, goes back to an older state."""

import base64
import json
import os
import shutil
import signal
import socket
import threading
import time

import pytest
import test_mqtt
from paho.mqtt.publish import single
from rig import eventually
from test_mqtt import lose_the_nodes_disk, subscribe_only_to, task, texts_of_tasks, troubles
from test_mqtt_faults import Link, outcomes, start_device

from embermesh import Outgoing, Skipped

broker = test_mqtt.broker


def leave_and_have_the_broker_save(rig, broker):
    broker.client.disconnect()
    broker.client.loop_stop()
    have_the_broker_save(rig, broker)


def have_the_broker_save(rig, broker):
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
    with broker.onlooker() as published:
        readings = post.send_batch([Outgoing(3, f"smoke={number}", receipt=True) for number in range(1500)])
        file = post.send(Outgoing(3, bytes(200_000), "bulk", receipt=True))
        tasks = post.send_batch([Outgoing(3, step, "task") for step in ("climb", "land")])
        own = drone.send(Outgoing(1, "late", receipt=True, lifetime_s=1))
        eventually(lambda: published >= {*readings, file, tasks[0], own})
    if post_dies_too:
        broker.process.send_signal(signal.SIGSTOP)
        rig.kill(3)
    restart_the_broker_and_return(broker, signal.SIGKILL)
    if post_dies_too:
        rig.restart(3)
    eventually(lambda: {one["id"] for one in broker.on("reading/1")} >= set(readings))
    eventually(lambda: {one["id"] for one in broker.on("bulk/1")} == {file} and broker.on("report/1"))
    assert texts_once(broker, "task/1", "land") == ["climb", "land"]
    eventually(lambda: post.status()["reports_unread"] == 1503)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_what_a_consumer_has_acknowledged_is_not_published_again(rig, broker, how):
    post, _ = start_device(rig, broker)
    have_the_broker_save(rig, broker)
    first = post.send(Outgoing(3, "climb", "task"))
    eventually(lambda: outcomes(post, first))
    broker.client.disconnect()
    broker.client.loop_stop()
    restart_the_broker_and_return(broker, how)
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


def send_and_await_publication(broker, post, *messages):
    """One issuer's later tasks wait for the first to be acknowledged."""
    with broker.onlooker() as published:
        ids = post.send_batch(messages)
        eventually(lambda: ids[0] in published)
    return ids


def texts_once(broker, topic, last):
    eventually(lambda: last in [one["text"] for one in broker.on(topic)])
    return list(dict.fromkeys(one["text"] for one in broker.on(topic)))


def cut_the_power(rig, broker, node):
    broker.process.send_signal(signal.SIGSTOP)
    rig.kill(node)
    broker.process.kill()


def test_a_kill_is_noticed_though_the_bridge_has_reconnected_since_it_last_published(rig, broker):
    sent_by_bridge = []
    link = Link(broker, lambda sent, _: sent_by_bridge.append(sent) or True)
    post, _ = start_device(rig, broker, link.port)
    leave_and_have_the_broker_save(rig, broker)
    send_and_await_publication(broker, post, Outgoing(3, "climb", "task"))
    link.cut()
    sent_by_bridge.clear()
    eventually(lambda: any(b"embermesh/1/ack" in sent for sent in sent_by_bridge))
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
    send_and_await_publication(broker, post, Outgoing(3, "climb", "task"), Outgoing(3, "turn", "task"))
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
    broker.client.disconnect()
    broker.client.loop_stop()
    with broker.onlooker() as published:
        readings = post.send_batch([Outgoing(3, f"smoke={number}", receipt=True) for number in range(1200)])
        first = post.send(Outgoing(3, "climb", "task"))
        eventually(lambda: published >= {*readings, first})
    broker.seen.clear()
    restart_the_broker_and_return(broker, signal.SIGKILL)
    post.send(Outgoing(3, "land", "task"))
    assert (texts_once(broker, "task/1", "land"), broker.on("reading/1")) == (["climb", "land"], [])
    broker.client.subscribe("embermesh/1/reading/#", qos=1)
    eventually(lambda: {one["id"] for one in broker.on("reading/1")} == set(readings))


def test_a_task_that_expired_while_the_post_was_off_is_not_published_again(rig, broker):
    post, _ = start_device(rig, broker)
    leave_and_have_the_broker_save(rig, broker)
    steps = [Outgoing(3, "drop", "task", lifetime_s=600), Outgoing(3, "climb", "task"), Outgoing(3, "turn", "task")]
    short, *_ = send_and_await_publication(broker, post, *steps)
    cut_the_power(rig, broker, 3)
    rig.kill(1)
    restart_the_broker_and_return(broker, signal.SIGKILL)
    restart_later(rig, 3, 900)
    post = restart_later(rig, 1, 900)
    post.send(Outgoing(3, "land", "task"))
    # Nothing timed the cut, so the task may be live, and the others wait for its issuer to end it.
    eventually(lambda: short in str(post.status()["blocking_tasks"]))
    record = rig.home(3) / "post/mqtt.record"
    time.sleep(2)
    before = record.read_text()
    time.sleep(1)
    assert (broker.on("task/1"), record.read_text()) == ([], before)
    post.cancel(short)
    assert texts_once(broker, "task/1", "land") == ["climb", "turn", "land"]


def restart_later(rig, node, seconds):
    rig.secret(node, "offset", str(seconds))
    settings = rig.home(node) / "node.toml"
    # With an undo journal, the node takes its machine to have been off too. Its clock has run meanwhile.
    faults = "faults = { clock_offset_file = 'offset', undo_journal = 'undo' }"
    settings.write_text(f"battery_clock = true\n{faults}\n{settings.read_text()}")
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


@pytest.mark.parametrize("fault", ["kill", "power cut", "stop"])
def test_an_acceptance_is_given_again_only_if_the_broker_has_lost_it(rig, broker, fault):
    post = broker.start_post()
    broker.await_subscription()
    leave_and_have_the_broker_save(rig, broker)
    order = {"members": [3], "key": "all", "lifetime_s": 600, "text": "land"}
    for payload in task("climb"), task("bad", lifetime_s=0), order:
        publish_as_another(broker, payload)
    eventually(lambda: texts_of_tasks(post) == ["climb", "land"])
    if fault != "kill":
        time.sleep(3)
    if fault == "power cut":
        cut_the_power(rig, broker, 1)
    restart_the_broker_and_return(broker, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
    if fault == "power cut":
        post = rig.restart(1)
    eventually(lambda: broker.replies("all"))
    broker.publish(task("last"))
    eventually(lambda: broker.replies("last"))
    keys = [reply["key"] for reply in broker.on("reply") if reply["key"] != "probe"]
    assert [key for key in keys if key != "last"] == (["climb", "bad", "all"] if fault == "stop" else ["climb", "all"])
    assert texts_of_tasks(post) == ["climb", "land", "last"]
    assert broker.replies("climb")[0]["id"] == post.call("GET", "/v1/post/tasks")["tasks"][-1]["id"]


def publish_as_another(broker, payload):
    login = {"username": "post", "password": "two words"}
    single("embermesh/1/send", json.dumps(payload), qos=1, hostname="127.0.0.1", port=broker.port, auth=login)


@pytest.mark.parametrize("post_hears_replies", [False, True])
def test_an_acceptance_waits_for_the_subscription_that_a_kill_has_taken(rig, broker, post_hears_replies):
    def publish_before_the_claim(sent, _):
        if b'"client_id"' in sent and early:
            publish_as_another(broker, early.pop())
        return True

    early = [task("early")]
    post = broker.start_post(port=Link(broker, publish_before_the_claim).port if post_hears_replies else None)
    broker.await_subscription()
    subscribe_only_to(broker, "nothing")
    have_the_broker_save(rig, broker)
    subscribe_only_to(broker, "embermesh/1/reply")
    broker.client.disconnect()
    broker.client.loop_stop()
    publish_as_another(broker, task("climb"))
    eventually(lambda: texts_of_tasks(post))
    restart_the_broker_and_return(broker, signal.SIGKILL)
    time.sleep(4)
    broker.client.subscribe("embermesh/1/reply", qos=1)
    assert "id" in eventually(lambda: broker.replies("climb"))[0]


def test_what_a_killed_broker_had_is_published_again_though_the_node_has_lost_its_disk(rig, broker):
    leave_and_have_the_broker_save(rig, broker)
    broker.start_post(may_send=False)
    sensor, picture = rig.start(2), os.urandom(600_000)
    with broker.onlooker() as published:
        readings = sensor.send_batch([Outgoing(1, f"smoke={number}", receipt=True) for number in range(1000)])
        file = sensor.send(Outgoing(1, picture, "bulk", receipt=True))
        eventually(lambda: published >= {*readings, file})
    cut_the_power(rig, broker, 1)
    lose_the_nodes_disk(rig)
    restart_the_broker_and_return(broker, signal.SIGKILL)
    rig.restart(1)
    eventually(lambda: {one["id"] for one in broker.on("reading/2")} == set(readings))
    eventually(lambda: joined(broker.on("bulk/2"), len(picture)) == picture)


def joined(parts, size):
    whole = bytearray(size)
    for part in parts:
        body = base64.b64decode(part["base64"])
        whole[part["offset"] : part["offset"] + len(body)] = body
    return whole


def test_a_file_is_whole_though_the_broker_is_killed_in_the_middle_of_it(rig, broker):
    link = Link(broker, lambda _, count: count < 300_000 or link.cut_for_good())
    leave_and_have_the_broker_save(rig, broker)
    broker.start_post(may_send=False, port=link.port)
    picture = os.urandom(600_000)
    rig.start(3).send(Outgoing(1, picture, "bulk"))
    eventually(lambda: not link.is_up)
    restart_the_broker_and_return(broker, signal.SIGKILL)
    link.passes, link.is_up = lambda *_: True, True
    eventually(lambda: joined(broker.on("bulk/3"), len(picture)) == picture)


def test_a_task_that_was_cancelled_as_a_broker_took_it_and_then_lost_it_is_not_called_delivered(rig, broker):
    offered, cancelled = threading.Event(), threading.Event()
    link = Link(broker, lambda sent, _: b"climb" not in sent or offered.set() or cancelled.wait())
    post, drone = start_device(rig, broker, link.port)
    leave_and_have_the_broker_save(rig, broker)
    first = post.send(Outgoing(3, "climb", "task"))
    eventually(offered.is_set)
    post.cancel(first)
    # It follows the cancellation down the same link.
    last = post.send(Outgoing(3, "land", "task"))
    eventually(lambda: drone.status()["inbox_unread"] == 2)
    time.sleep(2)
    cancelled.set()
    assert eventually(lambda: set(outcomes(post, first)) - {"overdue"}) == {"in_doubt"}
    restart_the_broker_and_return(broker, signal.SIGKILL)
    assert texts_once(broker, "task/1", "land") == ["land"]
    assert eventually(lambda: outcomes(post, last)) == ["delivered"]


def test_a_kill_is_noticed_though_the_brokers_answers_about_it_are_lost(rig, broker):
    def lose_the_answers(sent, _):
        if b"embermesh/1/" in sent and len(losses) < 4:
            near, far = link.ends[-2:]
            near.shutdown(socket.SHUT_WR)
            far.sendall(sent)
            losses.append(sent)
            return False
        return True

    link, losses = Link(broker), []
    post, _ = start_device(rig, broker, link.port)
    leave_and_have_the_broker_save(rig, broker)
    send_and_await_publication(broker, post, Outgoing(3, "climb", "task"))
    link.is_up = False
    restart_the_broker_and_return(broker, signal.SIGKILL)
    link.passes, link.is_up = lose_the_answers, True
    post.send(Outgoing(3, "land", "task"))
    assert texts_once(broker, "task/1", "land") == ["climb", "land"]


def test_what_came_between_a_save_and_a_kill_is_published_again_however_close_they_were(rig, broker):
    def save_just_before_it(sent, _):
        if saved.is_set() or (at := sent.find(b"climb")) < 0:
            return not saved.is_set()
        link.ends[-1].sendall(sent[:at])
        time.sleep(0.5)
        have_the_broker_save(rig, broker)
        link.ends[-1].sendall(sent[at:])
        saved.set()
        return False

    link, saved = Link(broker, save_just_before_it), threading.Event()
    leave_and_have_the_broker_save(rig, broker)
    post, _ = start_device(rig, broker, link.port)
    post.send(Outgoing(3, "climb", "task"))
    eventually(saved.is_set)
    time.sleep(1)
    link.is_up = False
    restart_the_broker_and_return(broker, signal.SIGKILL)
    link.passes, link.is_up = lambda *_: True, True
    post.send(Outgoing(3, "land", "task"))
    assert texts_once(broker, "task/1", "land") == ["climb", "land"]


def test_an_alert_waits_for_the_subscription_that_a_kill_has_taken_and_one_that_ends_is_not_called_delivered(
    rig, broker
):
    subscribe_only_to(broker, "nothing")
    have_the_broker_save(rig, broker)
    subscribe_only_to(broker, "embermesh/1/alert/#")
    broker.client.disconnect()
    broker.client.loop_stop()
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    send_and_await_publication(broker, sensor, Outgoing(1, "smoke", "alert", receipt=True))
    [short] = send_and_await_publication(broker, sensor, Outgoing(1, "fire", "alert", receipt=True, lifetime_s=10))
    assert eventually(lambda: set(outcomes(sensor, short)) - {"overdue"}) == {"in_doubt"}
    restart_the_broker_and_return(broker, signal.SIGKILL)
    eventually(lambda: "nobody has subscribed to all of embermesh/1/alert/#" in troubles(post))
    broker.client.subscribe("embermesh/1/alert/#", qos=1)
    assert texts_once(broker, "alert/2", "smoke") == ["smoke"]


def test_an_order_that_has_begun_is_finished_without_the_broker(rig, broker):
    members = list(range(10, 310))
    rig.enrol_more("".join(f"{number},sensor,,\n" for number in members))
    link = Link(broker)
    post = broker.start_post(port=link.port)
    broker.await_subscription()
    link.passes = lambda *_: not texts_of_tasks(post) or link.cut_for_good()
    broker.publish({"members": members, "key": "all", "lifetime_s": 600, "text": "evacuate"})
    eventually(lambda: len(texts_of_tasks(post)) == len(members))


def test_an_acceptance_comes_though_the_broker_is_killed_while_the_node_is_accepting(rig, broker):
    members = list(range(10, 310))
    rig.enrol_more("".join(f"{number},sensor,,\n" for number in members))
    link = Link(broker)
    post = broker.start_post(port=link.port)
    broker.await_subscription()
    leave_and_have_the_broker_save(rig, broker)

    def cut_as_the_order_begins(_):
        until = time.monotonic() + 0.5
        while link.is_up and time.monotonic() < until:
            if texts_of_tasks(post):
                link.cut_for_good()

    link.has_given = cut_as_the_order_begins
    link.passes = lambda sent, _: b'"key":"all"' not in sent or link.cut_for_good()
    publish_as_another(broker, {"members": members, "key": "all", "lifetime_s": 600, "text": "evacuate"})
    eventually(lambda: texts_of_tasks(post) and not link.is_up)
    restart_the_broker_and_return(broker, signal.SIGKILL)
    link.has_given, link.passes, link.is_up = lambda _: None, lambda *_: True, True
    assert "refused" not in eventually(lambda: broker.replies("all"))[0]


def test_the_brokers_repeat_of_a_first_try_is_the_same_task_at_a_post_that_has_lost_its_disk(rig, broker):
    link = Link(broker, lambda sent, _: b'"key":"land"' not in sent or link.cut_for_good())
    post = broker.start_post(port=link.port)
    broker.await_subscription()
    booking = post.book(Outgoing(3, "land", "task")).booking
    broker.publish(task("land", booking=booking, first_try=True))
    eventually(lambda: not link.is_up)
    rig.kill(1)
    lose_the_nodes_disk(rig)
    link.passes, link.is_up = lambda *_: True, True
    rig.restart(1)
    assert eventually(lambda: broker.replies("land"))[0] == {"key": "land", "id": booking.split(".")[0]}


def test_a_repeat_that_waits_for_a_subscriber_withholds_no_expiry_report(rig, broker):
    subscribe_only_to(broker, "nothing")
    have_the_broker_save(rig, broker)
    subscribe_only_to(broker, "embermesh/1/bulk/#")
    broker.client.disconnect()
    broker.client.loop_stop()
    post, drone = start_device(rig, broker)
    for text in "first", "second":
        send_and_await_publication(broker, post, Outgoing(3, text, "bulk", receipt=True))
    restart_the_broker_and_return(broker, signal.SIGKILL)
    eventually(lambda: "nobody has subscribed to all of embermesh/1/bulk/#" in troubles(drone))
    task = post.send(Outgoing(3, "land", "task", lifetime_s=5))
    eventually(lambda: "expired" in outcomes(post, task))


def test_tasks_and_orders_that_have_come_are_not_refused_because_another_senders_overtake_them(rig, broker):
    def send_another_during_each_wait(sent, _):
        if b"/mark/" in sent:
            waits.append(post.send(Outgoing(3, "local", "task")))
        return True

    link, waits = Link(broker), []
    post = broker.start_post(port=link.port)
    broker.await_subscription()
    rig.nodes[1].send_signal(signal.SIGSTOP)
    keys = [f"task {number}" for number in range(200)]
    for key in keys:
        broker.publish(task(key))
    broker.publish({"members": [3], "key": "all", "lifetime_s": 600, "text": "all"})
    link.passes = send_another_during_each_wait
    rig.nodes[1].send_signal(signal.SIGCONT)
    eventually(lambda: broker.replies("all"))
    assert [reply for reply in broker.on("reply") if "refused" in reply and reply["key"] != "probe"] == []
    drone = rig.start(3)
    assert waits and [body for body in run_until(drone, "all") if body != "local"] == [*keys, "all"]


def run_until(device, last, position=None):
    bodies = []
    while last not in bodies:
        page = eventually(lambda at=position: (page := device.read_inbox(at)).items and page)
        bodies += [entry.body.decode() for entry in page.items if not isinstance(entry, Skipped)]
        position = page.next
    return bodies


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_backlog_of_tasks_keeps_its_order_through_restarts_of_the_post(rig, broker, how):
    broker.start_post()
    drone = rig.start(3)
    broker.await_subscription()
    rig.nodes[1].send_signal(signal.SIGSTOP)
    keys = [f"task {number}" for number in range(600)]
    for key in keys:
        broker.publish(task(key))
    rig.nodes[1].send_signal(signal.SIGCONT)
    for key in keys[25::200]:
        eventually(lambda key=key: broker.replies(key))
        rig.nodes[1].send_signal(how)
        rig.nodes[1].wait()
        rig.restart(1)
    eventually(lambda: broker.replies(keys[-1]))
    assert [reply for reply in broker.on("reply") if "refused" in reply and reply["key"] != "probe"] == []
    assert run_until(drone, keys[-1]) == keys


CLIMB_ORDER = {"members": [3], "key": "climb", "lifetime_s": 600, "text": "climb"}


def crash_while_it_waits_for_the_broker(rig, broker, request, how=signal.SIGKILL, first=None, meanwhile=None):
    """Returns the link to the broker, which is down."""
    link, has_asked = Link(broker), threading.Event()
    post = broker.start_post(port=link.port)
    broker.await_subscription()
    broker.publish(first or task("first"))
    eventually(lambda: broker.replies("first"))
    files = (rig.home(1) / "post").rglob

    def lose(sent, _):
        if b"/mark/" in sent and any(b"climb" in it.read_bytes() for it in files("*") if it.is_file()):
            has_asked.set()

    link.passes = lose
    broker.publish(request)
    eventually(has_asked.is_set)
    if meanwhile:
        meanwhile(post)
    rig.nodes[1].send_signal(how)
    rig.nodes[1].wait()
    link.passes, link.is_up = lambda *_: True, False
    return link


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("climb", [task("climb"), CLIMB_ORDER], ids=["task", "order"])
def test_a_request_that_waited_for_the_broker_as_the_post_stopped_is_sent_in_its_turn(rig, broker, climb, how):
    crash_while_it_waits_for_the_broker(rig, broker, climb, how).is_up = True
    rig.restart(1)
    broker.publish(task("land"))
    assert run_until(rig.start(3), "land") == ["first", "climb", "land"]


@pytest.mark.parametrize("loses_its_disk", [False, True])
@pytest.mark.parametrize("climb", [task("climb"), CLIMB_ORDER], ids=["task", "order"])
def test_a_request_that_was_booked_before_a_crash_is_not_passed_by_an_operators_task(
    rig, broker, climb, loses_its_disk
):
    link = crash_while_it_waits_for_the_broker(rig, broker, climb, first=task("first", to=2))
    if loses_its_disk:
        lose_the_nodes_disk(rig)
    rig.restart(1).send(Outgoing(3, "turn", "task"))
    drone = rig.start(3)
    eventually(lambda: b"turn" in [entry.body for entry in drone.read_inbox(None).items])
    link.is_up = True
    broker.publish(task("land"))
    assert drone.read_inbox(None).items[0].id in str(eventually(lambda: broker.replies("climb")))
    assert run_until(drone, "land") == ["climb", "turn", "land"]


def test_a_start_does_not_send_a_booked_task_whose_lifetime_may_be_over(rig, broker):
    crash_while_it_waits_for_the_broker(rig, broker, task("climb", lifetime_s=600), first=task("first", to=2))
    post = restart_later(rig, 1, 900)
    post.send(Outgoing(3, "turn", "task"))
    assert run_until(rig.start(3), "turn") == ["turn"]


def test_an_overtaken_task_that_waited_for_the_broker_as_the_post_crashed_is_sent_in_its_turn(rig, broker):
    def overtake_it_and_then_fall_silent(sent, _):
        saved = b"".join(it.read_bytes() for it in (rig.home(1) / "post").rglob("*") if it.is_file())
        if (b"/mark/" in sent and b"unbooked" in saved) or b'"key":"climb"' in sent:
            is_silent.set()
        elif b"/mark/" in sent:
            post.send(Outgoing(3, "local", "task"))
        return not is_silent.is_set()

    link, is_silent = Link(broker), threading.Event()
    post = broker.start_post(port=link.port)
    broker.await_subscription()
    link.passes = overtake_it_and_then_fall_silent
    broker.publish(task("climb"))
    eventually(is_silent.is_set)
    rig.kill(1)
    link.passes = lambda *_: True
    rig.restart(1)
    assert "refused" not in eventually(lambda: broker.replies("climb"))[0]


@pytest.mark.parametrize("climb", [task("climb"), CLIMB_ORDER], ids=["task", "order"])
def test_a_request_that_was_overtaken_before_a_crash_is_sent_while_the_broker_is_down(rig, broker, climb):
    def overtake_it(post):
        post.send(Outgoing(3, "local", "task"))

    link = crash_while_it_waits_for_the_broker(rig, broker, climb, first=task("first", to=2), meanwhile=overtake_it)
    rig.restart(1)
    drone = rig.start(3)
    assert run_until(drone, "climb") == ["local", "climb"]
    link.is_up = True
    broker.publish(task("land"))
    assert drone.read_inbox(None).items[1].id in str(eventually(lambda: broker.replies("climb")))
    assert run_until(drone, "land") == ["local", "climb", "land"]


@pytest.mark.parametrize("climb", [task("climb"), CLIMB_ORDER], ids=["task", "order"])
def test_a_task_that_was_overtaken_just_before_the_nodes_disk_was_lost_runs(rig, broker, climb):
    def overtake_it(post):
        post.send(Outgoing(3, "local", "task"))
        run_until(drone, "local")

    drone = rig.start(3)
    crash_while_it_waits_for_the_broker(rig, broker, climb, first=task("first", to=2), meanwhile=overtake_it)
    lose_the_nodes_disk(rig)
    rig.restart(1).send(Outgoing(3, "land", "task"))
    assert run_until(drone, "land") == ["local", "climb", "land"]


@pytest.mark.parametrize("fate", ["sent", "overtaken", "cut off"])
@pytest.mark.parametrize("climb", [task("climb"), CLIMB_ORDER], ids=["task", "order"])
def test_a_task_runs_once_though_its_post_is_restored_from_the_middle_of_its_batch(rig, broker, climb, fate):
    is_overtaken = fate == "overtaken"

    def copy_the_post_as_it_waits(sent, _):
        saved = b"".join(it.read_bytes() for it in (rig.home(1) / "post").rglob("*") if it.is_file())
        if b"/mark/" in sent and b"climb" in saved and not backup.exists():
            rig.nodes[1].send_signal(signal.SIGSTOP)
            os.waitpid(rig.nodes[1].pid, os.WUNTRACED)
            shutil.copytree(rig.home(1), backup, ignore=shutil.ignore_patterns("*.sock"))
            rig.nodes[1].send_signal(signal.SIGCONT)
            if is_overtaken:
                post.send(Outgoing(3, "local", "task"))
            elif fate == "cut off":
                raise OSError
        return True

    link, backup = Link(broker), rig.folder / "backup"
    rig.enrol_more("4,truck,,\n")
    post, truck = broker.start_post(port=link.port), rig.start(4)
    broker.await_subscription()
    link.passes = copy_the_post_as_it_waits
    broker.publish(climb)
    eventually(lambda: broker.replies("climb"))
    link.passes = lambda *_: True
    post.send(Outgoing(3, "land", "task"))
    eventually(lambda: truck.status()["store_use"]["carried"] > 140 * (2 + is_overtaken))  # Each takes about 150.
    rig.nodes[4].send_signal(signal.SIGSTOP)
    rig.kill(1)
    shutil.rmtree(rig.home(1))
    shutil.copytree(backup, rig.home(1))
    rig.restart(1).send(Outgoing(3, "met"))
    drone = rig.start(3)
    eventually(lambda: b"met" in [entry.body for entry in drone.read_inbox(None).items])
    before = drone.read_inbox(None)
    drone.read_inbox(before.next)
    for node in 1, 3:
        rig.kill(node)
    settings = rig.home(3) / "node.toml"
    settings.write_text(settings.read_text().replace(rig.radios[1], rig.radios[4]))
    rig.restart(3)
    rig.nodes[4].send_signal(signal.SIGCONT)
    ran = [entry.body.decode() for entry in before.items] + run_until(drone, "land", before.next)
    assert ran.count("climb") == 1


def test_an_order_that_a_start_has_sent_is_not_refused_because_its_group_is_gone(rig, broker):
    rig.start(1, "[post]").call("PUT", "/v1/post/groups/air", {"members": [3]})
    rig.kill(1)
    order = {"group": "air", "key": "climb", "lifetime_s": 600, "text": "climb"}
    link = crash_while_it_waits_for_the_broker(rig, broker, order, first=task("first", to=2))
    post = rig.restart(1)
    post.call("DELETE", "/v1/post/groups/air")
    link.is_up = True
    cause = eventually(lambda: broker.replies("climb"))[0].get("refused", {}).get("cause")
    post.send(Outgoing(3, "land", "task"))
    assert cause in (None, "in_doubt") or run_until(rig.start(3), "land") == ["land"]
