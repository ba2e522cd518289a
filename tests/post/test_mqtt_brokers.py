"""The MQTT bridge, against brokers whose habits are not mosquitto's."""

import json
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress

import pytest
import test_mqtt
import test_mqtt_acks
from rig import eventually, free_port
from test_mqtt import acknowledge_alerts, subscribe_only_to, task, texts_of_tasks, troubles
from test_mqtt_expiry import end_of
from test_mqtt_faults import outcomes

from embermesh import Outgoing

broker = test_mqtt.broker

CONNECT, PUBLISH, PUBACK, SUBSCRIBE, SUBACK, UNSUBSCRIBE, UNSUBACK = 1, 3, 4, 8, 9, 10, 11
DUP = 0x08


class Disguise:
    """A way to mosquitto. `change` gets each packet's type and body, and returns a body, None to lose it, or raises OSError."""

    def __init__(self, broker, change=lambda _, body: body, hides_repeats=False):
        self.hides_repeats = hides_repeats
        self.listener, self.broker, self.change = socket.create_server(("127.0.0.1", 0)), broker, change
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.broker.port))
            for ends in (near, far), (far, near):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        with suppress(OSError), source.makefile("rb") as stream:
            while len(head := stream.read(2)) == 2:
                while head[-1] & 0x80:
                    head += stream.read(1)
                length = sum((byte & 0x7F) << 7 * index for index, byte in enumerate(head[1:]))
                if self.hides_repeats and head[0] >> 4 == PUBLISH:
                    head = bytes([head[0] & ~DUP]) + head[1:]
                if (body := self.change(head[0] >> 4, stream.read(length))) is not None:
                    sink.sendall(head + body)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def never_says_that_nobody_subscribes(kind, body):
    return body[:2] + b"\0" + body[3:] if kind == PUBACK and body[2:3] == b"\x10" else body


def hangs_up_on_its_own_topics(kind, body):
    if kind == SUBSCRIBE and b"$SYS" in body:
        raise OSError
    return body


def ignores_a_needless_unsubscription(kind, body):
    return None if kind == UNSUBACK and body[-1] == 0x11 else body


def answers_no_unsubscription(kind, body):
    return None if kind == UNSUBACK else body


def hangs_up_on_other_client_ids(kind, body):
    if kind == CONNECT and b"the-post" not in body:
        raise OSError
    return body


def assert_carries_both_ways_through_a_restart(rig, broker, post):
    sensor = rig.start(2)
    broker.await_subscription()
    assert end_of(sensor, sensor.send(Outgoing(1, "fire", "alert", receipt=True))) == ["delivered"]
    broker.publish(task("climb"))
    eventually(lambda: broker.replies("climb"))
    rig.kill(1)
    time.sleep(1)
    broker.publish(task("land"))
    post = rig.restart(1)
    assert end_of(sensor, sensor.send(Outgoing(1, "flames", "alert", receipt=True))) == ["delivered"]
    acknowledge_alerts(post)
    eventually(lambda: broker.replies("land") and not troubles(post))
    assert texts_of_tasks(post) == ["climb", "land"]


@pytest.mark.parametrize(
    "habit",
    [
        hangs_up_on_its_own_topics,
        ignores_a_needless_unsubscription,
        answers_no_unsubscription,
        hangs_up_on_other_client_ids,
    ],
)
def test_the_bridge_works_with_a_broker_that(rig, broker, habit):
    kinds = []
    disguise = Disguise(broker, lambda kind, body: kinds.append(kind) or habit(kind, body))
    post = broker.start_post(more="client_id = 'the-post'", port=disguise.port)
    assert_carries_both_ways_through_a_restart(rig, broker, post)
    kinds.clear()
    time.sleep(3)
    assert CONNECT not in kinds


def test_the_bridge_works_with_a_broker_that_takes_the_username_for_the_client_id(rig, broker):
    port = free_port()
    broker.restart(f"listener {port} 127.0.0.1\nuse_username_as_clientid true")
    assert_carries_both_ways_through_a_restart(rig, broker, broker.start_post(port=port))


def test_a_copy_of_a_post_sends_no_task_again_though_the_broker_says_yes_to_every_unsubscription(rig, broker):
    disguise = Disguise(broker, lambda kind, body: body[:-1] + b"\0" if kind == UNSUBACK else body)
    test_mqtt_acks.assert_a_copy_refuses_what_its_original_sent(rig, broker, disguise)


def test_a_copy_of_a_post_sends_no_task_again_though_the_broker_marks_no_repeats(rig, broker):
    test_mqtt_acks.assert_a_copy_refuses_what_its_original_sent(rig, broker, Disguise(broker, hides_repeats=True))


def test_a_backlog_is_sent_though_the_broker_answers_nothing_until_a_request_is_acknowledged(rig, broker):
    def hold_answers(kind, body):
        if kind == PUBLISH and b'"task 0"' in body and b"/send" in body:
            first.append(body[18:20])
        elif kind == PUBLISH and b'"task 99"' in body:
            has_all.set()
        elif kind == PUBACK and is_holding.is_set() and body[:2] in first:
            is_freed.set()
        elif kind == SUBACK and has_all.is_set():
            is_holding.set()
            is_freed.wait()
        return body

    first, has_all, is_holding, is_freed = [], threading.Event(), threading.Event(), threading.Event()
    post = broker.start_post(port=Disguise(broker, hold_answers).port)
    broker.await_subscription()
    rig.nodes[1].send_signal(signal.SIGSTOP)
    keys = [f"task {number}" for number in range(100)]
    for key in keys:
        broker.publish(task(key))
    rig.nodes[1].send_signal(signal.SIGCONT)
    eventually(lambda: broker.replies(keys[-1]))
    assert texts_of_tasks(post) == keys


@pytest.mark.parametrize("topic", ["claim", "reply"])
def test_a_restart_goes_on_though_the_broker_answers_nothing_until_it_has_an_acknowledgement_on(rig, broker, topic):
    """So does rumqttd with a full window. It also goes on giving a post the replies from which it has unsubscribed."""

    def hold_answers(kind, body):
        if kind == UNSUBSCRIBE:
            return body.replace(b"/reply", b"/other")
        if not is_restarted.is_set() or is_freed.is_set():
            return body
        if kind == CONNECT:
            awaited[:] = [None] * (b"the-post" in body)
        elif kind == PUBLISH and awaited == [None] and body[2:19] == f"embermesh/1/{topic}".encode():
            awaited[0] = body[19:21]
        elif kind == PUBACK and body[:2] in awaited:
            is_freed.set()
        elif kind == SUBACK and any(awaited):
            is_freed.wait()
        return body

    awaited, is_restarted, is_freed = [], threading.Event(), threading.Event()
    broker.start_post(more="client_id = 'the-post'", port=Disguise(broker, hold_answers).port)
    broker.await_subscription()
    rig.kill(1)
    payload = '{"client_id":"the-post"}' if topic == "claim" else '{"key":"earlier"}'
    broker.client.publish(f"embermesh/1/{topic}", payload, qos=1)
    keys = [f"task {number}" for number in range(100)]
    for key in keys:
        broker.publish(task(key))
    eventually(lambda: broker.on("send")[-1]["key"] == keys[-1])
    is_restarted.set()
    post = rig.restart(1)
    eventually(lambda: broker.replies(keys[-1]))
    assert is_freed.is_set() and texts_of_tasks(post) == keys


def test_a_backlog_that_is_larger_than_the_posts_room_for_it_is_sent_in_order(rig, broker):
    broker.start_post()
    broker.await_subscription()
    subscribe_only_to(broker, "embermesh/1/reply")
    broker.publish(task("first"))
    eventually(lambda: broker.replies("first"))
    rig.kill(1)
    keys = [f"task {number}" for number in range(700)]
    for key in keys:
        broker.publish(json.dumps(task(key)).ljust(260_000))
    post = rig.restart(1)
    for key in keys[99::100]:
        eventually(lambda key=key: broker.replies(key))
    assert texts_of_tasks(post) == ["first", *keys]


def test_an_alert_waits_though_the_broker_never_says_that_nobody_subscribes(rig, broker):
    subscribe_only_to(broker, "nothing")
    post = broker.start_post(may_send=False, port=Disguise(broker, never_says_that_nobody_subscribes).port)
    sensor = rig.start(2)
    alert = sensor.send(Outgoing(1, "fire", "alert", receipt=True))
    eventually(lambda: "/alert/#" in troubles(post))
    assert outcomes(sensor, alert) == []
    broker.client.subscribe("embermesh/1/alert/#", qos=1)
    assert end_of(sensor, alert) == ["delivered"] and broker.on("alert/2")


@pytest.mark.parametrize("lost, request_name", [(PUBACK, "a publication"), (SUBACK, "a subscription")])
def test_a_request_that_the_broker_leaves_unanswered_shows_and_is_made_again(rig, broker, lost, request_name):
    def lose_the_first(kind, body):
        return losses.append(body) if kind == lost and not losses else body

    losses = []
    post = broker.start_post(may_send=False, port=Disguise(broker, lose_the_first).port)
    sensor = rig.start(2)
    sensor.send(Outgoing(1, "fire", "alert"))
    eventually(lambda: f"it leaves {request_name}" in troubles(post))
    assert end_of(sensor, sensor.send(Outgoing(1, "flames", "alert", receipt=True))) == ["delivered"]
    acknowledge_alerts(post)
    eventually(lambda: not troubles(post))


@pytest.mark.parametrize("extensions", ["", "basicConstraints=CA:FALSE"])
def test_the_post_says_how_to_mend_a_certificate_that_names_no_host(rig, broker, extensions):
    home, port = rig.home(1), free_port()
    (home / "extensions").write_text(extensions)
    for command in (
        "req -x509 -nodes -newkey rsa:2048 -subj /CN=authority -keyout ca.key -out ca.pem",
        "req -new -nodes -newkey rsa:2048 -subj /CN=127.0.0.1 -keyout broker.key -out broker.csr",
        "x509 -req -in broker.csr -CA ca.pem -CAkey ca.key -out broker.pem" + " -extfile extensions" * bool(extensions),
    ):
        subprocess.run(["openssl", *command.split()], cwd=home, check=True, capture_output=True)
    broker.restart(f"listener {port} 127.0.0.1\ncertfile {home}/broker.pem\nkeyfile {home}/broker.key")
    post = broker.start_post(more="[post.mqtt.tls]\nauthorities = 'ca.pem'", port=port)
    assert "subjectAltName=" in eventually(lambda: troubles(post))
