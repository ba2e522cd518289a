"""Only a consumer's acknowledgement delivers what the MQTT bridge publishes."""

import base64
import json
import os
import re
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import test_mqtt
from rig import await_growth, eventually
from test_mqtt import acknowledge_alerts, lose_the_nodes_disk, subscribe_only_to, task, troubles
from test_mqtt_expiry import end_of
from test_mqtt_faults import Link, await_published, outcomes, start_device
from test_mqtt_rollback import (
    have_the_broker_save,
    joined,
    leave_and_have_the_broker_save,
    restart_the_broker_and_return,
    send_and_await_publication,
    texts_once,
)

from embermesh import Outgoing

broker = test_mqtt.broker

MANUAL = Path(__file__).parents[2] / "docs/bridges.md"


def test_the_manuals_consumer_takes_every_kind(rig, broker):
    subscribe_only_to(broker, "nothing")
    broker.restart("allow_anonymous true")
    post, drone = start_device(rig, broker)
    missed = post.send(Outgoing(3, "drop", "task", lifetime_s=2))
    eventually(lambda: "/skipped/#" in troubles(drone))
    [program] = re.findall(r"```python\n(.*?)```", MANUAL.read_text(), re.DOTALL)
    with (rig.folder / "printed").open("w") as out:
        rig.spawn([sys.executable, "-c", program.replace("1883", str(broker.port))], stdout=out)
    bodies = {"task": b"land", "alert": b"fire", "reading": b"smoke=4", "bulk": os.urandom(300_000)}
    sent = [post.send(Outgoing(3, body, kind, receipt=True)) for kind, body in bodies.items()]
    own = drone.send(Outgoing(1, "late", receipt=True, lifetime_s=1))
    assert [end_of(post, it) for it in sent] == [["delivered"]] * 4

    def printed():
        return [json.loads(line) for line in (rig.folder / "printed").read_text().split("\n")[:-1]]

    eventually(lambda: {one["id"] for one in printed()} == {*sent, missed, own})
    acknowledge_alerts(drone)
    eventually(lambda: not (drone.status()["inbox_unread"] or drone.status()["reports_unread"] or troubles(drone)))
    assert joined([one for one in printed() if "offset" in one], 300_000) == bodies["bulk"]


def test_what_a_full_queue_drops_is_not_delivered_until_its_consumer_has_it(rig, broker):
    broker.restart("max_queued_messages 1000")
    leave_and_have_the_broker_save(rig, broker)
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    with broker.onlooker() as published:
        sent = set(sensor.send_batch([Outgoing(1, f"smoke={number}", receipt=True) for number in range(1500)]))
        eventually(lambda: published == sent and "no consumer acknowledges" in troubles(post))
    assert sensor.status()["reports_unread"] == 0
    broker.client.reconnect()
    broker.client.loop_start()
    eventually(lambda: sensor.status()["reports_unread"] == 1500 and not troubles(post))
    assert {one["id"] for one in broker.on("reading/2")} == sent


def test_a_subscriber_that_may_read_nothing_delivers_nothing(rig, broker):
    (rig.folder / "acl").write_text("user post\ntopic ping\ntopic embermesh/1/ack\ntopic write embermesh/#\n")
    broker.restart(f"acl_file {rig.folder}/acl")
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    alert = sensor.send(Outgoing(1, "fire", "alert", receipt=True))
    eventually(lambda: "no consumer acknowledges" in troubles(post))
    assert outcomes(sensor, alert) == []
    broker.restart("")
    assert end_of(sensor, alert) == ["delivered"] and broker.on("alert/2")


def test_a_task_that_ends_while_a_killed_broker_is_off_is_not_called_delivered(rig, broker):
    post, _ = start_device(rig, broker)
    leave_and_have_the_broker_save(rig, broker)
    [sent] = send_and_await_publication(broker, post, Outgoing(3, "land", "task", lifetime_s=10))
    broker.process.kill()
    time.sleep(11)
    restart_the_broker_and_return(broker, signal.SIGKILL)
    assert (end_of(post, sent), broker.on("task/1")) == (["in_doubt"], [])


def test_a_task_outlives_both_a_killed_broker_and_the_posts_folder(rig, broker):
    post, _ = start_device(rig, broker)
    leave_and_have_the_broker_save(rig, broker)
    [sent] = send_and_await_publication(broker, post, Outgoing(3, "land", "task"))
    broker.process.kill()
    rig.kill(3)
    shutil.rmtree(rig.home(3) / "post")
    restart_the_broker_and_return(broker, signal.SIGKILL)
    rig.restart(3)
    assert end_of(post, sent) == ["delivered"] and broker.on("task/1")


def test_a_copy_of_a_running_post_does_not_send_again_what_the_post_sent_a_moment_later(rig, broker):
    assert_a_copy_refuses_what_its_original_sent(rig, broker, broker)


def assert_a_copy_refuses_what_its_original_sent(rig, broker, way_to_broker):
    link = Link(way_to_broker, lambda sent, _: b'"key":"land"' not in sent or link.cut_for_good())
    broker.start_post(port=link.port)
    broker.await_subscription()
    drone = rig.start(3)
    time.sleep(1)
    rig.nodes[1].send_signal(signal.SIGSTOP)
    shutil.copytree(rig.home(1), rig.folder / "backup", ignore=shutil.ignore_patterns("*.sock"))
    rig.nodes[1].send_signal(signal.SIGCONT)
    broker.publish(task("land"))
    eventually(lambda: drone.read_inbox(None).items and not link.is_up)
    rig.kill(1)
    shutil.rmtree(rig.home(1))
    shutil.copytree(rig.folder / "backup", rig.home(1))
    link.passes, link.is_up = lambda *_: True, True
    post = rig.restart(1)
    assert eventually(lambda: broker.replies("land"))[0].get("refused", {}).get("cause") == "in_doubt"
    assert test_mqtt.texts_of_tasks(post) == []


def test_only_the_parts_that_were_not_acknowledged_are_published_again(rig, broker):
    def all_but_the_third_part_once(message):
        offset = json.loads(message.payload).get("offset") if "/bulk/" in message.topic else None
        counts[offset] += 1
        return (offset, counts[offset]) != (2 << 16, 1)

    counts, broker.answers = Counter(), all_but_the_third_part_once
    broker.start_post(may_send=False)
    drone = rig.start(3)
    assert end_of(drone, drone.send(Outgoing(1, os.urandom(300_000), "bulk", receipt=True))) == ["delivered"]
    assert [part["offset"] >> 16 for part in broker.on("bulk/3")] == [0, 1, 2, 3, 4, 2]


def test_a_file_is_not_called_delivered_to_a_consumer_that_missed_a_part_and_answers_by_id_alone(rig, broker):
    def miss_the_third_part(message):
        if "/bulk/" in message.topic and (part := json.loads(message.payload))["offset"] != 2 << 16:
            broker.client.publish("embermesh/1/ack", part["id"])

    broker.answers = miss_the_third_part
    post, drone = broker.start_post(may_send=False), rig.start(3)
    file = drone.send(Outgoing(1, os.urandom(300_000), "bulk", receipt=True))
    eventually(lambda: outcomes(drone, file) or "`offset`" in troubles(post))
    assert outcomes(drone, file) == []


def test_a_consumer_may_acknowledge_the_parts_of_a_file_once_it_has_them_all(rig, broker):
    broker.answers = lambda _: False
    broker.start_post(may_send=False)
    drone = rig.start(3)
    file = drone.send(Outgoing(1, os.urandom(300_000), "bulk", receipt=True))
    for part in eventually(lambda: broker.on("bulk/3")[4:] and broker.on("bulk/3")):
        assert part["end"] == part["offset"] + len(base64.b64decode(part["base64"]))
        broker.client.publish("embermesh/1/ack", json.dumps({"id": file, "offset": part["offset"], "end": part["end"]}))
    assert end_of(drone, file) == ["delivered"]


def test_an_alert_that_its_consumer_missed_is_repeated_behind_many_that_it_never_answers(rig, broker):
    broker.answers = lambda message: (
        b"fire" in message.payload and [it["text"] for it in broker.on("alert/2")].count("fire") > 1
    )
    broker.start_post(may_send=False)
    sensor = rig.start(2)
    sensor.send_batch([Outgoing(1, "garbled", "alert") for _ in range(40)])
    assert end_of(sensor, sensor.send(Outgoing(1, "fire", "alert", receipt=True))) == ["delivered"]


def test_a_task_that_is_not_acknowledged_holds_up_only_its_issuers_later_ones(rig, broker):
    broker.answers = lambda message: b"climb" not in message.payload
    post, _ = start_device(rig, broker)
    first, _ = post.send_batch([Outgoing(3, step, "task") for step in ("climb", "land")])
    assert end_of(post, post.send(Outgoing(3, "smoke=4", receipt=True))) == ["delivered"]
    eventually(lambda: broker.on("task/1")[1:])
    assert {one["text"] for one in broker.on("task/1")} == {"climb"} and outcomes(post, first) == []
    for payload in "{", "[]", json.dumps({"id": first, "skipped": True}), first:
        broker.client.publish("embermesh/1/ack", payload)
    assert texts_once(broker, "task/1", "land") == ["climb", "land"]


def test_an_acknowledgement_that_comes_late_from_behind_a_backlog_counts(rig, broker):
    broker.answers = lambda _: False
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    sensor.send_batch([Outgoing(1, f"smoke={number}") for number in range(1200)])
    eventually(lambda: post.status()["inbox_unread"] == 1200)
    alert = sensor.send(Outgoing(1, "fire", "alert", receipt=True))
    await_published(broker, "alert/2")
    time.sleep(3)
    broker.client.publish("embermesh/1/ack", alert)
    assert end_of(sensor, alert) == ["delivered"]


def test_a_slow_consumer_of_readings_is_sent_each_once_and_holds_up_no_task(rig, broker):
    broker.answers = lambda message: "/reading/" not in message.topic
    post, drone = start_device(rig, broker)
    post.send_batch([Outgoing(3, f"smoke={number}") for number in range(3000)])
    eventually(lambda: drone.status()["inbox_unread"] == 3000 or broker.on("reading/1"))
    sent, done = post.send(Outgoing(3, "land", "task")), 0
    while done < 100 or not outcomes(post, sent):
        broker.client.publish("embermesh/1/ack", eventually(lambda at=done: broker.on("reading/1")[at:])[0]["id"])
        done += 1
        time.sleep(0.05)
    assert done < 1000 and set(Counter(one["id"] for one in broker.on("reading/1")).values()) == {1}


def test_a_report_and_a_notice_are_published_until_they_are_acknowledged(rig, broker):
    broker.answers = lambda _: False
    post, drone = start_device(rig, broker)
    missed = post.send(Outgoing(3, "land", "task", lifetime_s=3))
    own = drone.send(Outgoing(1, "smoke=4", receipt=True))
    post.read_inbox(post.read_inbox(None, wait_s=10).next, most=0)
    await_published(broker, "report/1")
    broker.client.publish("embermesh/1/ack", json.dumps({"id": own, "outcome": "overdue"}))
    await_published(broker, "skipped/1")
    rig.kill(3)
    broker.seen.clear()
    drone = rig.restart(3)
    eventually(lambda: broker.on("report/1")[1:] and broker.on("skipped/1")[1:])
    assert {one["id"] for one in broker.on("report/1") + broker.on("skipped/1")} == {own, missed}
    broker.answers = lambda _: True
    eventually(lambda: not drone.status()["reports_unread"] and not troubles(drone))


@pytest.mark.parametrize("kind", ["alert", "task"])
def test_what_a_consumer_has_had_without_answering_is_not_called_expired_after_a_lost_disk(rig, broker, kind):
    rig.enrol_more("4,post,,\n")
    broker.start_post(may_send=False)
    source = rig.start(4)
    assert end_of(source, source.send(Outgoing(1, "smoke=4", receipt=True))) == ["delivered"]
    broker.answers = lambda _: False
    sent = source.send(Outgoing(1, "fire", kind, receipt=True, lifetime_s=12))
    eventually(lambda: broker.on(f"{kind}/4")[1:])
    time.sleep(2)
    lose_the_nodes_disk(rig)
    eventually(lambda: "overdue" in outcomes(source, sent))
    rig.restart(1)
    assert end_of(source, sent) == ["in_doubt"]


def test_under_load_and_kills_of_the_broker_and_the_post_all_arrives_and_tasks_keep_their_order(rig, broker):
    def send():
        while not enough.wait(0.05):
            readings.extend(post.send_batch([Outgoing(3, f"{number:300}", receipt=True) for number in range(30)]))
            tasks.append(post.send(Outgoing(3, f"step {len(tasks)}", "task")))

    post, _ = start_device(rig, broker)
    have_the_broker_save(rig, broker)
    readings, tasks, enough, picture = [], [], threading.Event(), os.urandom(3_000_000)
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(send)
        try:
            post.send(Outgoing(3, picture, "bulk", receipt=True))
            for _ in range(4):
                await_growth(broker.seen, 300)
                broker.process.kill()
                broker.process.wait()
                broker.start()
                await_growth(broker.seen, 300)
                rig.kill(3)
                rig.restart(3)
        finally:
            enough.set()
        sending.result()
    eventually(lambda: post.status()["reports_unread"] == len(readings) + len(tasks) + 1)
    assert {one["id"] for one in broker.on("reading/1")} == set(readings)
    assert list(dict.fromkeys(one["id"] for one in broker.on("task/1"))) == tasks
    assert joined(broker.on("bulk/1"), len(picture)) == picture
    print(f"{len(readings)} readings in {len(broker.on('reading/1'))} publications, and {len(tasks)} tasks")
