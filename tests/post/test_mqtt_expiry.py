"""What a source hears of a message whose lifetime ends at the MQTT bridge."""

import socket
import time

import pytest
import test_mqtt
from rig import eventually
from test_mqtt import subscribe_only_to, troubles
from test_mqtt_faults import Link, await_published, outcomes, start_device
from test_mqtt_rollback import leave_and_have_the_broker_save

from embermesh import Outgoing

broker = test_mqtt.broker


def end_of(source, message):
    return eventually(lambda: [it for it in outcomes(source, message) if it != "overdue"])


def test_what_waited_for_a_subscriber_until_its_end_is_reported_expired(rig, broker):
    subscribe_only_to(broker, "nothing")
    post, drone = start_device(rig, broker)
    sent = [post.send(Outgoing(3, "land", kind, lifetime_s=10)) for kind in ("task", "reading")]
    eventually(lambda: "nobody has subscribed" in troubles(drone))
    assert [end_of(post, it) for it in sent] == [["expired"], ["expired"]]


def test_what_an_earlier_start_published_without_an_answer_ends_in_doubt(rig, broker):
    broker.answers = lambda _: False
    post, _ = start_device(rig, broker)
    sent = [post.send(Outgoing(3, "land", kind, receipt=True, lifetime_s=15)) for kind in ("task", "reading")]
    eventually(lambda: broker.on("task/1") and broker.on("reading/1"))
    rig.kill(3)
    eventually(lambda: all(outcomes(post, it) for it in sent))
    rig.restart(3)
    assert [end_of(post, it) for it in sent] == [["in_doubt"], ["in_doubt"]]


def test_a_task_that_the_broker_took_without_an_answer_ends_in_doubt(rig, broker):
    def pass_it_and_lose_the_answer(sent, _):
        if b"land" in sent:
            link.is_up = False
            link.ends[-2].shutdown(socket.SHUT_WR)
        return True

    link = Link(broker, pass_it_and_lose_the_answer)
    post, _ = start_device(rig, broker, link.port)
    task = post.send(Outgoing(3, "land", "task", lifetime_s=10))
    await_published(broker, "task/1")
    eventually(lambda: "overdue" in outcomes(post, task))
    time.sleep(3)
    link.passes, link.is_up = lambda *_: True, True
    assert end_of(post, task) == ["in_doubt"]


def test_a_task_that_is_cancelled_while_it_waits_for_a_subscriber_is_reported_expired(rig, broker):
    subscribe_only_to(broker, "nothing")
    post, drone = start_device(rig, broker)
    task = post.send(Outgoing(3, "land", "task"))
    eventually(lambda: "nobody has subscribed" in troubles(drone))
    post.cancel(task)
    assert end_of(post, task) == ["expired"]


@pytest.mark.parametrize("backlog", [1, 600])
def test_an_alert_that_ends_unanswered_behind_unanswered_readings_is_reported_in_doubt(rig, broker, backlog):
    broker.answers = lambda _: False
    post, drone = start_device(rig, broker)
    post.send_batch([Outgoing(3, f"smoke={number}") for number in range(backlog)])
    eventually(lambda: drone.status()["inbox_unread"] == backlog)
    alert = post.send(Outgoing(3, "fire", "alert", receipt=True, lifetime_s=10))
    await_published(broker, "alert/1")
    deadline = time.monotonic() + 40
    eventually(lambda: "in_doubt" in outcomes(post, alert) or time.monotonic() > deadline)
    assert set(outcomes(post, alert)) - {"overdue"} == {"in_doubt"}


def test_a_task_tells_its_consumer_how_long_it_lives(rig, broker):
    post, _ = start_device(rig, broker)
    post.send(Outgoing(3, "land", "task", lifetime_s=3600))
    assert 3500 < eventually(lambda: broker.on("task/1"))[0]["lifetime_s"] <= 3600


def test_a_broker_does_not_hold_the_repeat_of_a_task_past_its_lifetime(rig, broker):
    post, _ = start_device(rig, broker)
    post.send(Outgoing(3, "before"))
    eventually(lambda: broker.on("reading/1"))
    leave_and_have_the_broker_save(rig, broker)
    with broker.onlooker() as published:
        short, long = post.send_batch([Outgoing(3, "land", "task", lifetime_s=seconds) for seconds in (20, 3600)])
        ends_at = time.monotonic() + 20
        eventually(lambda: short in published)
    broker.process.kill()
    broker.process.wait()
    broker.start()
    time.sleep(max(0, ends_at + 2 - time.monotonic()))
    broker.client.reconnect()
    broker.client.loop_start()
    assert eventually(lambda: broker.on("task/1"))[0]["id"] == long
    assert end_of(post, short) == ["in_doubt"]
