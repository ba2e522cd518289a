"""The MQTT bridge on bad links, behind backlogs, and while posts and consumers come and go."""

import base64
import json
import os
import re
import shutil
import signal
import socket
import threading
import time
from contextlib import suppress

import pytest
import test_mqtt
from paho.mqtt.client import Client, MQTTv5
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from rig import PATIENCE_S, eventually
from test_console import photograph
from test_mqtt import lose_the_nodes_disk, subscribe_only_to, task, texts_of_tasks, troubles

from embermesh import Outgoing

broker, other_fleet = test_mqtt.broker, test_mqtt.other_fleet


class Link:
    """A way to the broker. `passes` sees what the post sends, and may lose it, or raise OSError to cut the link.

    `has_given` sees what the post has just been sent.
    """

    def __init__(self, broker, passes=lambda sent, count: True):
        self.listener, self.broker, self.passes = socket.create_server(("127.0.0.1", 0)), broker, passes
        self.port, self.is_up, self.ends = self.listener.getsockname()[1], True, []
        self.has_given = lambda _: None
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            if not self.is_up:
                near.close()
                continue
            far = socket.create_connection(("127.0.0.1", self.broker.port))
            self.ends += [near, far]
            for ends in (near, far, True), (far, near, False):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, is_from_post):
        count = 0
        with suppress(OSError):
            while sent := source.recv(65536):
                count += len(sent)
                if not is_from_post or self.passes(sent, count):
                    sink.sendall(sent)
                if not is_from_post:
                    self.has_given(sent)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def cut_for_good(self):
        self.is_up = False
        self.cut()

    def cut(self):
        for end in self.ends:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def outcomes(source, message):
    return [report.outcome for report in source.read_reports(None).items if report.id == message]


def await_published(broker, topic):
    return eventually(lambda: broker.on(topic))


def start_device(rig, broker, port=None):
    """The bridge runs at the drone, which post 1 tasks."""
    rig.secret(3, "password", "two words")
    login = "username = 'post'\npassword_file = 'password'\ntopic = 'embermesh/1'"
    return rig.start(1), rig.start(3, f"[post.mqtt]\nbroker = '127.0.0.1:{port or broker.port}'\n{login}")


def test_what_ends_behind_a_page_of_waiting_messages_is_reported_expired(rig, broker):
    subscribe_only_to(broker, "nothing")
    post, drone = start_device(rig, broker)
    post.send_batch([Outgoing(3, f"smoke={number}") for number in range(600)])
    eventually(lambda: drone.status()["inbox_unread"] == 600)
    last = post.send(Outgoing(3, "wind=4", lifetime_s=10))
    eventually(lambda: "expired" in outcomes(post, last))


def test_a_report_and_the_notice_of_a_skipped_task_wait_for_a_subscriber(rig, broker):
    subscribe_only_to(broker, "nothing")
    post, drone = start_device(rig, broker)
    reading = drone.send(Outgoing(1, "smoke=4", receipt=True))
    post.read_inbox(post.read_inbox(None, wait_s=PATIENCE_S).next, most=0)
    missed = post.send(Outgoing(3, "land", "task", lifetime_s=3))
    eventually(lambda: "/report/#" in troubles(drone) and "/skipped/#" in troubles(drone))
    broker.client.subscribe("#", qos=1)
    assert await_published(broker, "report/1") == [{"id": reading, "outcome": "delivered"}]
    assert await_published(broker, "skipped/1") == [{"id": missed, "skipped": True}]


def test_a_consumer_of_tasks_alone_is_not_held_up_by_a_skipped_one(rig, broker):
    subscribe_only_to(broker, "nothing")
    post, drone = start_device(rig, broker)
    post.send(Outgoing(3, "climb", "task", lifetime_s=3))
    eventually(lambda: "/skipped/#" in troubles(drone))
    broker.client.subscribe("embermesh/1/task/#", qos=1)
    post.send(Outgoing(3, "land", "task"))
    assert [one["text"] for one in await_published(broker, "task/1")] == ["land"]
    eventually(lambda: not drone.status()["inbox_unread"] and not troubles(drone))


def test_tasks_stay_in_order_when_their_consumer_subscribes_while_they_are_offered(rig, broker):
    def subscribe_before_a_later_task(sent, _):
        if (at := sent.find(b"step 5")) >= 0:
            link.ends[-1].sendall(sent[:at])
            subscribe_only_to(broker, "embermesh/1/#")
            link.ends[-1].sendall(sent[at:])
        return at < 0

    subscribe_only_to(broker, "nothing")
    link = Link(broker, subscribe_before_a_later_task)
    link.is_up = False
    post, drone = start_device(rig, broker, link.port)
    steps = [f"step {number}" for number in range(10)]
    post.send_batch([Outgoing(3, step, "task") for step in steps])
    eventually(lambda: drone.status()["inbox_unread"] == len(steps))
    link.is_up = True
    eventually(lambda: "/task/#" in troubles(drone))
    time.sleep(2)
    subscribe_only_to(broker, "embermesh/1/#")
    eventually(lambda: len(broker.on("task/1")) == len(steps))
    assert [one["text"] for one in broker.on("task/1")] == steps


def test_a_task_that_ends_while_the_link_is_silent_comes_as_skipped(rig, broker):
    lost = threading.Event()
    link = Link(broker, lambda sent, _: b"drop now" not in sent or lost.is_set() or lost.set())
    post, drone = start_device(rig, broker, link.port)
    post.send(Outgoing(3, "climb", "task"))
    await_published(broker, "task/1")
    late = post.send(Outgoing(3, "drop now", "task", lifetime_s=10))
    eventually(lambda: "overdue" in outcomes(post, late))
    time.sleep(2)
    link.cut()
    eventually(lambda: any(late.encode() in payload for _, payload in list(broker.seen)))
    assert [one["text"] for one in broker.on("task/1")] == ["climb"]
    assert drone.status()["inbox_owner"] == "mqtt"


def test_a_file_goes_on_in_smaller_parts_on_a_link_that_no_full_part_fits_and_an_alert_passes_it(rig, broker):
    def cut_soon(_, count):
        if count > 60_000:
            raise OSError
        return True

    post = broker.start_post(may_send=False, port=Link(broker, cut_soon).port)
    drone, picture = rig.start(3), os.urandom(400_000)
    sent = drone.send(Outgoing(1, picture, "bulk", receipt=True))
    await_published(broker, "bulk/3")
    drone.send(Outgoing(1, "fire", "alert"))
    eventually(lambda: "delivered" in outcomes(drone, sent) and not post.status()["inbox_unread"])
    broker.client.publish("embermesh/1/end", "0", qos=1)
    await_published(broker, "end")
    joined = bytearray(len(picture))
    for part in broker.on("bulk/3"):
        body = base64.b64decode(part["base64"])
        joined[part["offset"] : part["offset"] + len(body)] = body
    assert joined == picture
    topics = [topic for topic, _ in broker.seen]
    assert "embermesh/1/bulk/3" in topics[topics.index("embermesh/1/alert/3") :]


def test_an_alert_behind_a_topic_that_the_access_list_forbids_is_published_and_receipted(rig, broker):
    (rig.folder / "acl").write_text("user post\ntopic ping\ntopic embermesh/1/ack\ntopic embermesh/1/alert/#\n")
    broker.restart(f"acl_file {rig.folder}/acl")
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    sensor.send_batch([Outgoing(1, f"smoke={number}") for number in range(1000)])
    eventually(lambda: post.status()["inbox_unread"] == 1000)
    alert = sensor.send(Outgoing(1, "fire", "alert", receipt=True))
    assert eventually(lambda: outcomes(sensor, alert)) == ["delivered"]
    assert await_published(broker, "alert/2")[0]["id"] == alert


def test_a_reading_passes_a_kind_that_the_access_list_forbids_for_many_nodes(rig, broker):
    def note_refusals(sent, _):
        if b"embermesh/1/report/" in sent:
            tries.append(time.monotonic())
        return True

    (rig.folder / "acl").write_text("user post\ntopic ping\ntopic embermesh/1/ack\ntopic embermesh/1/reading/#\n")
    broker.restart(f"acl_file {rig.folder}/acl")
    tries = []
    post = broker.start_post(may_send=False, port=Link(broker, note_refusals).port)
    for number in 2, 3:
        post.send(Outgoing(number, "land", "task", lifetime_s=2))
    # Each try costs the connection, so the nodes' topics must not be tried one right after another.
    eventually(lambda: len(tries) >= 3 and min(tries[-1] - tries[-2], tries[-2] - tries[-3]) >= 3)
    rig.start(2).send(Outgoing(1, "smoke=9"))
    await_published(broker, "reading/2")


def test_an_alert_passes_that_of_a_node_which_the_access_list_forbids(rig, broker):
    (rig.folder / "acl").write_text("user post\ntopic ping\ntopic embermesh/1/ack\ntopic embermesh/1/alert/3\n")
    broker.restart(f"acl_file {rig.folder}/acl")
    post = broker.start_post(may_send=False)
    rig.start(2).send(Outgoing(1, "fire", "alert"))
    eventually(lambda: "/alert/2" in troubles(post))
    rig.start(3).send(Outgoing(1, "fire", "alert"))
    await_published(broker, "alert/3")


def test_an_alert_behind_a_backlog_is_offered_again_after_a_cut(rig, broker):
    def cut_once(sent, _):
        if b"embermesh/1/alert/" in sent and not was_cut.is_set():
            was_cut.set()
            raise OSError
        return True

    was_cut = threading.Event()
    subscribe_only_to(broker, "embermesh/1/alert/#")
    post, sensor = broker.start_post(may_send=False, port=Link(broker, cut_once).port), rig.start(2)
    sensor.send_batch([Outgoing(1, f"smoke={number}") for number in range(1000)])
    eventually(lambda: post.status()["inbox_unread"] == 1000)
    sensor.send(Outgoing(1, "fire", "alert"))
    await_published(broker, "alert/2")
    assert was_cut.is_set()


def test_the_record_has_what_was_published_before_its_turn(rig, broker):
    subscribe_only_to(broker, "embermesh/1/alert/#")
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    sensor.send(Outgoing(1, "smoke=4"))
    eventually(lambda: "/reading/#" in troubles(post))
    alert = sensor.send(Outgoing(1, "fire", "alert"))
    eventually(lambda: any(alert in path.read_text() for path in rig.home(1).glob("post/mqtt.record")))


def test_more_than_a_page_that_was_acknowledged_before_its_turn_is_passed_once_the_head_is_taken(rig, broker):
    subscribe_only_to(broker, "embermesh/1/reading/#")
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    sensor.send(Outgoing(1, "fire", "alert"))
    eventually(lambda: "/alert/#" in troubles(post))
    sensor.send_batch([Outgoing(1, f"smoke={number}", receipt=True) for number in range(1200)])
    eventually(lambda: sensor.status()["reports_unread"] == 1200)
    broker.client.subscribe("embermesh/1/alert/#", qos=1)
    eventually(lambda: not post.status()["inbox_unread"] and len(broker.on("reading/2")) >= 1200)
    assert (len(broker.on("alert/2")), len(broker.on("reading/2"))) == (1, 1200)


def test_what_was_acknowledged_before_its_turn_stays_so_through_a_crash(rig, broker):
    subscribe_only_to(broker, "embermesh/1/task/#")
    post, drone = start_device(rig, broker)
    post.send(Outgoing(3, "smoke=4"))
    eventually(lambda: "/reading/#" in troubles(drone))
    first = post.send(Outgoing(3, "climb", "task"))
    eventually(lambda: outcomes(post, first))
    rig.kill(3)
    drone, second = rig.restart(3), post.send(Outgoing(3, "land", "task"))
    eventually(lambda: outcomes(post, second))
    broker.client.subscribe("embermesh/1/reading/#", qos=1)
    await_published(broker, "reading/1")
    eventually(lambda: not drone.status()["inbox_unread"])
    assert [one["text"] for one in broker.on("task/1")] == ["climb", "land"]
    assert set(outcomes(post, first) + outcomes(post, second)) == {"delivered"}


def test_a_task_that_is_published_retained_is_refused_once_and_does_not_run(rig, broker):
    broker.start_post()
    broker.await_subscription()
    rig.kill(1)
    broker.publish(task("kept"), retain=True)
    post = rig.restart(1)
    broker.publish(task("land"))
    eventually(lambda: broker.replies("land"))
    broker.await_subscription()
    assert (len(broker.replies("kept")), texts_of_tasks(post)) == (1, ["land"])


def test_a_broker_that_retains_nothing_still_carries_tasks_and_alerts(rig, broker):
    broker.restart("retain_available false")
    post = broker.start_post()
    rig.start(2).send(Outgoing(1, "fire", "alert"))
    await_published(broker, "alert/2")
    broker.await_subscription()
    assert "embermesh/1/claim" in troubles(post)


def test_the_brokers_answers_are_not_behind_a_backlog_of_tasks(rig, broker):
    broker.start_post()
    broker.await_subscription()
    rig.kill(1)
    for number in range(5000):
        broker.publish(task(f"task {number}"))
    accepted = []

    def count_at_the_hundredth_reply(sent, _):
        if re.search(rb'"task 10\d"', sent):
            accepted.append(eventually(lambda: posts)[0].status()["counters"]["accepted"])
        return True

    posts = []
    posts.append(broker.start_post(port=Link(broker, count_at_the_hundredth_reply).port))
    eventually(lambda: broker.replies("task 110"))
    assert accepted[0] < 4000


def test_a_replacement_post_that_is_restarted_still_sends_nothing_that_the_lost_one_was_given(rig, broker):
    link = Link(broker)
    broker.start_post(port=link.port)
    broker.await_subscription()
    rig.nodes[1].send_signal(signal.SIGSTOP)
    broker.publish(task("unanswered"))
    eventually(lambda: broker.on("send")[-1]["key"] == "unanswered")
    link.is_up = False
    lose_the_nodes_disk(rig)
    shutil.rmtree(rig.home(1) / "post")
    rig.restart(1).set_group("wing", [3])
    rig.kill(1)
    link.is_up = True
    post = rig.restart(1)
    assert eventually(lambda: broker.replies("unanswered"))[0]["refused"]["cause"] == "in_doubt"
    assert texts_of_tasks(post) == []


def hand_over(broker, other_fleet):
    broker.client.publish("embermesh/1/claim", qos=1, retain=True).wait_for_publish(PATIENCE_S)
    second = broker.start_post(rig=other_fleet)
    broker.seen.clear()
    broker.await_subscription()
    return second


def test_a_post_that_lost_its_topic_while_down_answers_only_what_the_new_post_never_had(rig, broker, other_fleet):
    broker.start_post()
    broker.await_subscription()
    rig.kill(1)
    broker.publish(task("before"))
    hand_over(broker, other_fleet)
    broker.publish(task("after"))
    eventually(lambda: broker.replies("after"))
    rig.restart(1)
    assert "refused" in eventually(lambda: broker.replies("before"))[0]
    time.sleep(2)
    assert ["id" in reply for reply in broker.replies("after")] == [True]


@pytest.mark.parametrize("past", ["none", "another topic", "another topic and folder", "this topic, then another"])
def test_one_post_sends_each_task_that_is_published_just_before_or_after_a_new_claim(rig, broker, other_fleet, past):
    def publish_around_the_claim(sent, _):
        if published == ["before"]:
            eventually(lambda: len({payload for topic, payload in list(broker.seen) if topic.endswith("claim")}) == 3)
        if published == ["before"] or (not published and b'"client_id"' in sent):
            published.append("after" if published else "before")
            broker.publish(task(published[-1]))
        return True

    if past == "this topic, then another":
        broker.start_post(rig=other_fleet)
        broker.await_subscription()
        other_fleet.kill(1)
        broker.publish({"key": "stray"})
        broker.client.publish("embermesh/1/claim", qos=1, retain=True).wait_for_publish(PATIENCE_S)
    if past != "none":
        broker.start_post(rig=other_fleet, more="topic = 'south'")
        broker.await_subscription("south")
        other_fleet.kill(1)
        broker.seen.clear()
    if past == "another topic and folder":
        lose_the_nodes_disk(other_fleet)
        shutil.rmtree(other_fleet.home(1) / "post")
    published, first = [], broker.start_post()
    broker.await_subscription()
    broker.client.publish("embermesh/1/claim", qos=1, retain=True).wait_for_publish(PATIENCE_S)
    second = broker.start_post(rig=other_fleet, port=Link(broker, publish_around_the_claim).port)
    eventually(lambda: broker.replies("before") and broker.replies("after"))
    assert (texts_of_tasks(first), texts_of_tasks(second)) == (["before"], ["after"])
    time.sleep(7)
    assert len(broker.replies("before")) == 1


def test_a_replacement_post_answers_what_waits_for_it_though_its_claim_was_cleared(rig, broker):
    broker.start_post()
    broker.await_subscription()
    rig.kill(1)
    broker.publish(task("waiting"))
    broker.client.publish("embermesh/1/claim", qos=1, retain=True).wait_for_publish(PATIENCE_S)
    lose_the_nodes_disk(rig)
    shutil.rmtree(rig.home(1) / "post")
    rig.restart(1)
    eventually(lambda: broker.replies("waiting"))


def test_a_post_that_may_write_its_claim_but_not_read_it_takes_tasks(rig, broker):
    rules = ["ping", "embermesh/1/send", "embermesh/1/reply", "write embermesh/1/claim"]
    (rig.folder / "acl").write_text("user post\n" + "".join(f"topic {rule}\n" for rule in rules))
    broker.restart(f"acl_file {rig.folder}/acl")
    broker.start_post()
    broker.await_subscription()


def test_a_post_that_gets_its_topic_back_does_not_send_what_the_other_post_sent(rig, broker, other_fleet):
    broker.start_post()
    broker.await_subscription()
    rig.kill(1)
    hand_over(broker, other_fleet)
    broker.publish(task("meanwhile"))
    eventually(lambda: broker.replies("meanwhile"))
    other_fleet.kill(1)
    broker.client.publish("embermesh/1/claim", qos=1, retain=True).wait_for_publish(PATIENCE_S)
    broker.seen.clear()
    first = rig.restart(1)
    await_published(broker, "claim")
    broker.publish(task("land"))
    eventually(lambda: broker.replies("land"))
    assert texts_of_tasks(first) == ["land"]


def test_a_lone_post_answers_what_comes_between_its_subscription_and_its_first_claim(rig, broker):
    def publish_before_the_claim(sent, _):
        if b'"client_id"' in sent and not published:
            published.append(broker.publish(task("early")))
        return True

    published = []
    broker.start_post(port=Link(broker, publish_before_the_claim).port)
    assert eventually(lambda: broker.replies("early"))[0]["refused"]["cause"] == "in_doubt"


def test_a_report_passes_any_number_that_nobody_subscribes_to(rig, broker):
    subscribe_only_to(broker, "embermesh/1/report/3")
    post = broker.start_post(may_send=False)
    post.send_batch([Outgoing(2, "smoke=4", receipt=True, lifetime_s=1) for _ in range(1200)])
    eventually(lambda: post.status()["reports_unread"] >= 1200)
    wanted = post.send(Outgoing(3, "land", "task", lifetime_s=1))
    assert await_published(broker, "report/3")[0]["id"] == wanted
    broker.client.subscribe("embermesh/1/report/2", qos=1)
    eventually(lambda: not post.status()["reports_unread"])
    assert len(broker.on("report/3")) == len({one["outcome"] for one in broker.on("report/3")})


def test_the_console_keeps_each_picture_that_passes_a_backlog(rig, broker):
    subscribe_only_to(broker, "embermesh/1/bulk/#")
    rig.secret(1, "password", "two words")
    login = f"broker = '127.0.0.1:{broker.port}'\nusername = 'post'\npassword_file = 'password'"
    post, drone = rig.start(1, f"storage_bytes = 80000000\n[post.mqtt]\n{login}"), rig.start(3)
    for _ in range(49):
        drone.send_batch([Outgoing(1, os.urandom(1900)) for _ in range(500)])
    eventually(lambda: post.status()["inbox_unread"] == 24_500)
    picture = photograph(140)
    sent = {one for _ in range(5) for one in drone.send_batch([Outgoing(1, picture, "bulk") for _ in range(30)])}
    eventually(lambda: {one["id"] for one in broker.on("bulk/3")} == sent)
    last = drone.send(Outgoing(1, "fire", "alert"))
    eventually(lambda: last in [one["id"] for one in post.alerts()])
    assert {one["id"] for one in post.files(most=1000) if one["picture"]} == sent


def test_a_task_passes_an_order_that_the_posts_folder_cannot_save(rig, broker):
    broker.start_post()
    broker.await_subscription()
    (rig.home(1) / "post").rename(rig.folder / "aside")
    broker.publish({"members": [3], "key": "all", "lifetime_s": 600, "text": "climb"})
    broker.publish(task("land"))
    assert "id" in eventually(lambda: broker.replies("land"))[0]
    assert broker.replies("all")[0]["refused"]["cause"] == "unavailable"


def test_tasks_pass_any_number_that_nobody_subscribes_to_in_order_and_not_once_cancelled(rig, broker):
    subscribe_only_to(broker, "nothing")
    post, drone = start_device(rig, broker)
    post.send_batch([Outgoing(3, f"smoke={number}") for number in range(1200)])
    eventually(lambda: drone.status()["inbox_unread"] == 1200)
    tasks = post.send_batch([Outgoing(3, step, "task") for step in ("climb", "drop", "land")])
    eventually(lambda: drone.status()["inbox_unread"] == 1203)
    time.sleep(5)
    post.cancel(tasks[1])
    # It follows the cancellation down the same link.
    post.send(Outgoing(3, "return", "task"))
    eventually(lambda: drone.status()["inbox_unread"] == 1204)
    time.sleep(5)
    broker.client.subscribe("embermesh/1/task/#", qos=1)
    eventually(lambda: broker.on("task/1")[2:])
    assert [one["text"] for one in broker.on("task/1")] == ["climb", "land", "return"]


def test_a_task_passes_any_number_of_another_issuers_that_nobody_subscribes_to(rig, broker):
    subscribe_only_to(broker, "embermesh/1/task/4")
    rig.enrol_more("4,post,,\n")
    post, drone = start_device(rig, broker)
    post.send_batch([Outgoing(3, f"step {number}", "task") for number in range(600)])
    eventually(lambda: drone.status()["inbox_unread"] == 600)
    rig.start(4).send(Outgoing(3, "land", "task"))
    assert [one["text"] for one in await_published(broker, "task/4")] == ["land"]


def test_what_a_consumer_had_as_the_node_lost_its_disk_is_not_called_expired(rig, broker):
    def pass_it_and_lose_the_answer(sent, _):
        if b"embermesh/1/alert/" in sent:
            rig.nodes[1].send_signal(signal.SIGSTOP)
        return True

    broker.start_post(may_send=False, port=Link(broker, pass_it_and_lose_the_answer).port)
    sensor = rig.start(2)
    first = sensor.send(Outgoing(1, "smoke=4", receipt=True))
    eventually(lambda: outcomes(sensor, first))
    time.sleep(2)
    alert = sensor.send(Outgoing(1, "fire", "alert", receipt=True, lifetime_s=10))
    await_published(broker, "alert/2")
    lose_the_nodes_disk(rig)
    eventually(lambda: "overdue" in outcomes(sensor, alert))
    rig.restart(1)
    assert eventually(lambda: set(outcomes(sensor, alert)) - {"overdue"}) == {"in_doubt"}


@pytest.mark.parametrize("qos", [0, 1])
def test_a_request_with_long_properties_is_refused_and_holds_up_no_other(rig, broker, qos):
    post = broker.start_post()
    broker.await_subscription()
    publisher, properties = Client(CallbackAPIVersion.VERSION2, protocol=MQTTv5), Properties(PacketTypes.PUBLISH)
    properties.UserProperty = [("note", "x" * 60_000)] * 9
    publisher.username_pw_set("post", "two words")
    publisher.connect("127.0.0.1", broker.port)
    publisher.loop_start()
    publisher.publish("embermesh/1/send", json.dumps(task("long")), qos, properties=properties)
    assert eventually(lambda: broker.replies(None))[0]["refused"]["cause"] == "bad_request"
    publisher.disconnect()
    publisher.loop_stop()
    broker.publish(task("land"))
    assert eventually(lambda: texts_of_tasks(post)) == ["land"]


def test_a_file_is_published_with_its_name(rig, broker):
    post, _ = start_device(rig, broker)
    file = {"to": [3], "class": "bulk", "lifetime_s": 600, "name": "evacuate.geojson", "text": "{}"}
    post.call("POST", "/v1/groups/messages", file)
    assert await_published(broker, "bulk/1")[0]["name"] == "evacuate.geojson"


def test_a_message_that_was_long_on_its_way_and_that_nobody_subscribes_to_expires(rig, broker):
    subscribe_only_to(broker, "embermesh/1/alert/#")
    broker.answers = lambda _: False
    sensor = rig.start(2)
    unheard = [sensor.send(Outgoing(1, "smoke=41", lifetime_s=seconds)) for seconds in (20, 23)]
    heard = sensor.send(Outgoing(1, "fire", "alert", lifetime_s=20))
    time.sleep(5)
    broker.start_post(may_send=False)
    await_published(broker, "alert/2")
    time.sleep(10)
    ends = [eventually(lambda one=one: set(outcomes(sensor, one)) - {"overdue"}) for one in (*unheard, heard)]
    assert ends == [{"expired"}, {"expired"}, {"in_doubt"}]
