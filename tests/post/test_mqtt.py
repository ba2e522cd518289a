"""The MQTT bridge, against mosquitto."""

import base64
import getpass
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime

import paho.mqtt.client as mqtt
import pytest
from paho.mqtt.enums import CallbackAPIVersion
from rig import BINARY, PATIENCE_S, Rig, await_growth, eventually, free_port, next_entries

from embermesh import Outgoing, Result

MOSQUITTO = shutil.which("mosquitto") or "/usr/sbin/mosquitto"

FROM_THE_BRIDGE = re.compile(r"(.*)/(alert|task|reading|bulk|skipped|report)/\d+")


def acknowledge(client, message):
    if match := FROM_THE_BRIDGE.fullmatch(message.topic):
        item = json.loads(message.payload)
        answer = {name: item[name] for name in ("id", "offset", "end", "outcome", "skipped") if name in item}
        client.publish(f"{match[1]}/ack", json.dumps(answer))


class Broker:
    """A mosquitto that needs a password, and a consumer whose session outlasts it. That acknowledges what it `answers`."""

    def __init__(self, rig):
        self.rig, self.port, self.seen = rig, free_port(), []
        self.answers = lambda _: True
        subprocess.run(["mosquitto_passwd", "-c", "-b", rig.folder / "passwords", "post", "two words"], check=True)
        self.start()
        subscribed = threading.Event()
        self.client = mqtt.Client(CallbackAPIVersion.VERSION2, "consumer", clean_session=False)
        self.client.on_message = self.take
        self.client.on_subscribe = lambda *_: subscribed.set()
        self.client.username_pw_set("post", "two words")
        self.client.reconnect_delay_set(1, 1)
        self.client.connect("127.0.0.1", self.port)
        self.client.subscribe("#", qos=1)
        self.client.loop_start()
        assert subscribed.wait(PATIENCE_S)

    def take(self, client, _, message):
        if not message.topic.endswith("/ack"):
            self.seen.append((message.topic, message.payload))
        if self.answers(message):
            acknowledge(client, message)

    @contextmanager
    def onlooker(self):
        """Gives the ids that the bridge publishes meanwhile, and acknowledges none."""
        client, ids, subscribed = mqtt.Client(CallbackAPIVersion.VERSION2), set(), threading.Event()
        client.on_message = lambda _, __, message: ids.add(json.loads(message.payload)["id"])
        client.on_subscribe = lambda *_: subscribed.set()
        client.username_pw_set("post", "two words")
        client.connect("127.0.0.1", self.port)
        client.subscribe("embermesh/1/+/+", qos=1)
        client.loop_start()
        assert subscribed.wait(PATIENCE_S)
        yield ids
        client.disconnect()
        client.loop_stop()

    def start(self, settings=""):
        folder = self.rig.folder
        (folder / "mosquitto.conf").write_text(
            f"listener {self.port} 127.0.0.1\nuser {getpass.getuser()}\npassword_file {folder}/passwords\n"
            f"persistence true\npersistence_location {folder}/\nmax_queued_messages 0\nlog_type error\n{settings}\n"
        )

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        self.process = self.rig.spawn([MOSQUITTO, "-c", self.rig.folder / "mosquitto.conf"])
        eventually(listens)

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def restart(self, settings):
        self.stop()
        self.seen.clear()
        self.start(settings)
        eventually(lambda: self.client.publish("ping").rc == 0 and ("ping", b"") in self.seen)

    def start_post(self, may_send=True, more="", rig=None, port=None):
        rig = rig or self.rig
        rig.secret(1, "password", "two words\r\n")
        login = "username = 'post'\npassword_file = 'password'"
        sending = "may_send = true" if may_send else ""
        return rig.start(1, f"[post.mqtt]\nbroker = '127.0.0.1:{port or self.port}'\n{login}\n{sending}\n{more}")

    def on(self, topic, root="embermesh/1"):
        return [json.loads(payload) for name, payload in list(self.seen) if name == f"{root}/{topic}"]

    def publish(self, payload, root="embermesh/1", **options):
        text = payload if isinstance(payload, str) else json.dumps(payload)
        self.client.publish(f"{root}/send", text, qos=1, **options).wait_for_publish(PATIENCE_S)

    def replies(self, key, root="embermesh/1"):
        return [reply for reply in self.on("reply", root) if reply["key"] == key]

    def await_subscription(self, root="embermesh/1"):
        eventually(lambda: self.publish({"key": "probe"}, root) or self.replies("probe", root))

    @contextmanager
    def as_the_released_bridge(self, *topics):
        """Gives the payloads that come to the session of 0.2.0's bridge."""
        client, payloads = mqtt.Client(CallbackAPIVersion.VERSION2, "embermesh-1", clean_session=False), []
        subscribed = threading.Event()
        client.on_message = lambda _, __, message: payloads.append(json.loads(message.payload))
        client.on_subscribe = lambda *_: subscribed.set()
        client.username_pw_set("post", "two words")
        client.connect("127.0.0.1", self.port)
        client.subscribe([(topic, 1) for topic in topics])
        client.loop_start()
        assert subscribed.wait(PATIENCE_S)
        yield payloads
        client.disconnect()
        client.loop_stop()


@pytest.fixture
def broker(rig):
    broker = Broker(rig.enrol())
    yield broker
    broker.client.disconnect()
    broker.client.loop_stop()


@pytest.fixture
def other_fleet(rig):
    (rig.folder / "other").mkdir()
    other = Rig(rig.folder / "other")
    yield other.enrol()
    other.close()


def troubles(post):
    return " ".join(one["cause"] for one in post.status()["faults"])


def acknowledge_alerts(post):
    """As an operator does. Until then an alert that pages nobody is a fault."""
    post.acknowledge_alerts(eventually(post.alerts)[0]["number"])


def texts_of_tasks(post):
    return [one["body"]["text"] for one in reversed(post.call("GET", "/v1/post/tasks", max=1000)["tasks"])]


def task(key, **fields):
    return {"to": 3, "class": "task", "lifetime_s": 600, "key": key, "text": key, **fields}


def test_a_message_waits_unreceipted_for_the_broker_and_is_published_with_its_id_and_time(rig, broker):
    broker.stop()
    post, sensor = broker.start_post(), rig.start(2)
    before = datetime.now(UTC)
    text, binary = sensor.send_batch([Outgoing(1, body, receipt=True) for body in ("smoke=4 µg", b"\xff\x00")])
    eventually(lambda: post.status()["inbox_unread"] == 2)
    assert sensor.read_reports(None, wait_s=3).items == []
    restarted = datetime.now(UTC)
    broker.start()

    published = {one["id"]: one for one in eventually(lambda: broker.on("reading/2")[1:] and broker.on("reading/2"))}
    assert published[text]["text"] == "smoke=4 µg" and published[binary]["base64"] == "/wA="
    assert before.replace(microsecond=0) <= datetime.fromisoformat(published[text]["observed_at"]) < restarted
    eventually(lambda: len(sensor.read_reports(None).items) == 2)


def test_nothing_is_lost_under_load_while_the_broker_stops_and_the_post_is_killed(rig, broker):
    broker.start_post()
    sensor, sent, enough = rig.start(2), {}, threading.Event()

    def send():
        while not enough.wait(0.05):
            bodies = [f"{len(sent) + index:300}" for index in range(100)]
            sent.update(zip(sensor.send_batch([Outgoing(1, body) for body in bodies]), bodies, strict=True))

    with ThreadPoolExecutor() as pool:
        sending = pool.submit(send)
        try:
            for _ in range(3):
                await_growth(broker.seen, 500)
                broker.stop()
                time.sleep(0.5)
                broker.start()
                await_growth(broker.seen, 500)
                rig.kill(1)
                rig.restart(1)
        finally:
            enough.set()
        sending.result()
    eventually(lambda: {one["id"] for one in broker.on("reading/2")} >= sent.keys())
    published = broker.on("reading/2")
    assert {(one["id"], one["text"]) for one in published} == set(sent.items())
    print(f"{len(sent)} sent, {len(published) - len(sent)} repeats")


def test_a_file_is_published_in_parts(rig, broker):
    broker.start_post()
    photograph = os.urandom(300_000)
    sent = rig.start(3).send(Outgoing(1, photograph, "bulk"))
    parts = eventually(lambda: broker.on("bulk/3")[4:] and broker.on("bulk/3"))
    assert [(part["id"], part["bytes"], part["offset"]) for part in parts] == [
        (sent, 300_000, n << 16) for n in range(5)
    ]
    assert b"".join(base64.b64decode(part["base64"]) for part in parts) == photograph


def test_a_backlog_that_no_earlier_start_was_given_is_sent_whole_and_in_order(rig, broker):
    broker.start_post()
    broker.await_subscription()
    rig.kill(1)
    time.sleep(1)
    keys = [f"task {number}" for number in range(300)]
    for key in [*keys, keys[0]]:
        broker.publish(task(key))
    post = rig.restart(1)
    eventually(lambda: broker.replies(keys[0])[1:])
    assert texts_of_tasks(post) == keys
    assert [reply["key"] for reply in broker.on("reply") if "refused" in reply and reply["key"] != "probe"] == []


def test_a_task_that_was_on_its_way_to_a_post_that_crashed_is_not_passed_by_the_next(rig, broker):
    broker.start_post()
    broker.await_subscription()
    rig.nodes[1].send_signal(signal.SIGSTOP)
    broker.publish(task("climb"))
    time.sleep(1)
    rig.kill(1)
    post = rig.restart(1)
    eventually(lambda: broker.replies("climb"))
    broker.publish(task("land"))
    eventually(lambda: broker.replies("land"))
    assert texts_of_tasks(post) == ["climb", "land"]


def test_tasks_published_while_the_post_is_away_run_once_in_order_and_are_reported(rig, broker):
    broker.start_post().set_group("wing", [3])
    broker.await_subscription()
    rig.kill(1)
    keys = [f"task {number}" for number in range(300)]
    for key in [*keys, keys[0]]:
        broker.publish(task(key))
    broker.publish(order := {"group": "wing", "key": "all", "lifetime_s": 600, "text": "all"})
    rig.restart(1)
    eventually(lambda: broker.replies(keys[20]))
    rig.kill(1)
    rig.restart(1)

    # Those that the killed start was given and had not booked are refused, and their publisher sends them again.
    eventually(lambda: broker.replies("all"))
    refused = [key for key in [*keys, "all"] if all("refused" in reply for reply in broker.replies(key))]
    assert {reply["refused"]["cause"] for key in refused for reply in broker.replies(key)} <= {"in_doubt"}
    assert not set(keys[:21]) & set(refused)
    assert "|".join(refused) in "|".join([*keys, "all"]), "they are not one unbroken run"
    for key in refused:
        broker.publish(order if key == "all" else task(key))
    in_turn = [key for key in [*keys, "all"] if key not in refused] + refused
    assert eventually(lambda: [it for it in broker.replies("all") if "state" in it])[0]["state"] == "waiting"
    assert len({reply["id"] for reply in broker.replies(keys[0])}) == 1
    drone, entries, position = rig.start(3), [], None
    while len(entries) <= len(keys):
        page = next_entries(drone, position)
        entries, position = entries + page.items, page.next
    assert [entry.body.decode() for entry in entries] == in_turn
    drone.finish(entries[0].id, Result(False, "no lens"))
    finished = {"id": entries[0].id, "outcome": "finished", "result": {"succeeded": False, "text": "no lens"}}
    eventually(lambda: finished in broker.on("report/3"))


def test_a_bad_publication_is_refused_with_its_cause_and_blocks_nothing(rig, broker):
    broker.publish(task("stale"), retain=True)
    post = broker.start_post()
    broker.await_subscription()
    for payload in ("{", task("large", text="x" * 3_000_000), task("keyless") | {"key": None}, task("self", to=1)):
        broker.publish(payload)
    broker.publish(task("good"))
    eventually(lambda: broker.replies("good"))
    refusals = [reply["refused"]["message"] for reply in broker.on("reply")[:-1] if reply["key"] != "probe"]
    for refusal, cause in zip(refusals, ["retained", "EOF", "262144 bytes", "`key`", "itself"], strict=True):
        assert cause in refusal
    assert post.status()["counters"]["accepted"] == 1


def test_the_broker_cannot_send_unless_that_is_allowed(rig, broker):
    broker.start_post()
    broker.await_subscription()
    rig.kill(1)
    post = broker.start_post(may_send=False)
    broker.publish(task("land"))
    assert "may_send" in eventually(lambda: broker.replies("land"))[0]["refused"]["message"]
    assert post.status()["counters"]["accepted"] == 0


def test_two_fleets_on_one_broker_each_run_only_their_own_tasks(broker, other_fleet):
    posts = {"north": broker.start_post(more="topic = 'north'")}
    posts["south"] = broker.start_post(more="topic = 'south'", rig=other_fleet)
    for name in posts:
        broker.await_subscription(name)
    for number in range(20):
        for name in posts:
            broker.publish(task(f"{name} {number}"), name)
    for name, post in posts.items():
        eventually(lambda name=name: broker.replies(f"{name} 19", name))
        assert texts_of_tasks(post) == [f"{name} {number}" for number in range(20)]


def test_a_second_fleet_takes_no_tasks_from_a_topic_that_the_first_has(rig, broker, other_fleet):
    broker.start_post()
    broker.await_subscription()
    rig.kill(1)
    second = broker.start_post(rig=other_fleet)
    eventually(lambda: "another post takes the tasks" in troubles(second))
    broker.publish(task("land"))
    first = rig.restart(1)
    eventually(lambda: broker.replies("land"))
    assert (texts_of_tasks(first), texts_of_tasks(second)) == (["land"], [])


class Lockstep:
    """A way to the broker on which the first two subscriptions, and then publications, to a claim go on together."""

    def __init__(self, broker):
        self.listener, self.broker = socket.create_server(("127.0.0.1", 0)), broker
        self.port, self.gates = self.listener.getsockname()[1], {0x82: threading.Barrier(2), 0x33: threading.Barrier(2)}
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.broker.port))
            for ends in (near, far, self.gates), (far, near, {}):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, gates):
        with suppress(OSError):
            while sent := source.recv(65536):
                if gate := b"/claim" in sent and gates.get(sent.removeprefix(b"\xc0\0")[0]):
                    with suppress(threading.BrokenBarrierError):
                        # Then one falls behind, so that no chance reconnection makes it read the claim again.
                        time.sleep(2 * gate.wait(5) * (gate is gates[0x33]))
                    gate.abort()
                sink.sendall(sent)
            sink.shutdown(socket.SHUT_RDWR)


def test_of_two_fleets_that_claim_a_topic_in_the_same_instant_one_takes_its_tasks(rig, broker, other_fleet):
    port = Lockstep(broker).port
    posts = [broker.start_post(rig=fleet, port=port) for fleet in (rig, other_fleet)]
    eventually(lambda: any("another post takes the tasks" in troubles(post) for post in posts))
    broker.await_subscription()
    for key in "ab":
        broker.publish(task(key))
    eventually(lambda: broker.replies("b"))
    assert sorted(texts_of_tasks(post) for post in posts) == [[], ["a", "b"]]


def test_a_post_whose_claim_was_cleared_gives_way_to_the_next(broker, other_fleet):
    first = broker.start_post()
    broker.await_subscription()
    broker.client.publish("embermesh/1/claim", qos=1, retain=True).wait_for_publish(PATIENCE_S)
    second = broker.start_post(rig=other_fleet)
    eventually(lambda: "another post takes the tasks" in troubles(first))
    eventually(lambda: broker.publish(task("land")) or texts_of_tasks(second))
    assert texts_of_tasks(first) == []


def subscribe_only_to(broker, topic):
    broker.client.unsubscribe("#")
    broker.client.subscribe([(topic, 1), ("ping", 1)])
    # An earlier call's ping says nothing of this subscription.
    ping = os.urandom(8).hex().encode()
    eventually(lambda: broker.client.publish("ping", ping).rc == 0 and ("ping", ping) in broker.seen)


def test_a_message_waits_for_a_subscriber_and_those_behind_it_reach_theirs_once(rig, broker):
    subscribe_only_to(broker, "embermesh/1/alert/#")
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    readings = sensor.send_batch([Outgoing(1, f"{n:300}", receipt=True) for n in range(3000)])
    photograph = sensor.send(Outgoing(1, os.urandom(200_000), "bulk", receipt=True))
    eventually(lambda: post.status()["inbox_unread"] == 3001)
    alert = sensor.send(Outgoing(1, "fire", "alert", receipt=True))
    eventually(lambda: broker.on("alert/2") and "may_drop" in troubles(post))
    eventually(lambda: sensor.read_reports(None).items)
    time.sleep(3)
    assert [(report.id, report.outcome) for report in sensor.read_reports(None).items] == [(alert, "delivered")]

    broker.client.subscribe("embermesh/1/+/2", qos=1)
    broker.client.unsubscribe("embermesh/1/alert/#")
    acknowledge_alerts(post)
    eventually(lambda: sensor.status()["reports_unread"] == 3002 and not troubles(post))
    eventually(lambda: len(broker.on("reading/2")) >= 3000 and len(broker.on("bulk/2")) >= 4)
    seen = [one["id"] for kind in ("reading", "alert", "bulk") for one in broker.on(f"{kind}/2")]
    assert sorted(seen) == sorted([*readings, alert, *[photograph] * 4])


def test_a_message_that_nobody_subscribes_to_in_its_lifetime_is_never_called_delivered(rig, broker):
    subscribe_only_to(broker, "embermesh/1/alert/#")
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    unwanted = sensor.send(Outgoing(1, "smoke=4", receipt=True, lifetime_s=5))
    eventually(lambda: sensor.read_reports(None).items and not post.status()["inbox_unread"])
    alert = sensor.send(Outgoing(1, "fire", "alert", receipt=True))

    def delivered():
        return [report.id for report in sensor.read_reports(None).items if report.outcome == "delivered"]

    assert eventually(delivered) == [alert] != [unwanted]


def test_an_alert_that_a_subscriber_had_ahead_of_its_turn_is_never_called_expired(rig, broker):
    subscribe_only_to(broker, "embermesh/1/alert/#")
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    sensor.send_batch([Outgoing(1, f"{n:300}") for n in range(1000)])
    eventually(lambda: post.status()["inbox_unread"] == 1000)
    sensor.send(Outgoing(1, "fire", "alert", receipt=True, lifetime_s=10))
    eventually(lambda: broker.on("alert/2") and sensor.read_reports(None).items)
    time.sleep(5)
    broker.client.subscribe("embermesh/1/reading/#", qos=1)

    def outcomes():
        return {report.outcome for report in sensor.read_reports(None).items} - {"overdue"}

    assert eventually(outcomes) == {"delivered"}
    eventually(lambda: len(broker.on("reading/2")) == 1000)
    assert len(broker.on("alert/2")) == 1 and post.doubts() == []


def test_a_class_that_may_be_dropped_waits_for_nobody(rig, broker):
    subscribe_only_to(broker, "embermesh/1/alert/#")
    post, sensor = broker.start_post(may_send=False, more="may_drop = ['reading']"), rig.start(2)
    sensor.send(Outgoing(1, "smoke=4", receipt=True))
    assert eventually(lambda: sensor.read_reports(None).items)[0].outcome == "delivered"
    assert not troubles(post)


def test_a_replacement_post_does_not_send_what_the_broker_had_given_to_the_lost_one(rig, broker):
    broker.start_post()
    broker.await_subscription()
    rig.nodes[1].send_signal(signal.SIGSTOP)
    broker.publish(task("unanswered"))
    eventually(lambda: broker.on("send")[-1]["key"] == "unanswered")
    post = rig.replace_post()
    broker.publish(task("land"))
    eventually(lambda: broker.replies("land"))
    assert broker.replies("unanswered")[0]["refused"]["cause"] == "in_doubt"
    assert texts_of_tasks(post) == ["land"]


def test_a_topic_that_was_changed_no_longer_tasks_the_fleet(rig, broker):
    broker.start_post(more="topic = 'old'")
    broker.await_subscription("old")
    rig.kill(1)
    broker.publish(task("queued"), "old")
    post = broker.start_post(more="topic = 'new'")
    broker.await_subscription("new")
    broker.publish(task("late"), "old")
    broker.publish(task("land"), "new")
    eventually(lambda: broker.replies("land", "new"))
    assert "published on old/send" in broker.replies("queued", "new")[0]["refused"]["message"]
    assert texts_of_tasks(post) == ["land"]


def test_tasks_queued_for_the_released_bridge_run_first_and_another_fleets_stay_queued(rig, broker):
    with broker.as_the_released_bridge("embermesh/1/send", "south/send"):
        pass
    keys = [f"task {number}" for number in range(300)]
    for key in keys[:200]:
        broker.publish(task(key))
        broker.publish(task(f"south's {key}"), "south")
    post = broker.start_post()
    for key in keys[200:]:
        broker.publish(task(key))
        time.sleep(0.01)
    eventually(lambda: broker.replies(keys[-1]))
    assert texts_of_tasks(post) == keys
    broker.await_subscription()
    with broker.as_the_released_bridge("south/send") as left:
        eventually(lambda: len(left) >= 200)
    assert [one["key"] for one in left] == [f"south's {key}" for key in keys[:200]]


@pytest.mark.parametrize("limit", ["message_size_limit 65536", "max_packet_size 65536", "message_size_limit 2000"])
def test_a_broker_with_a_size_limit_gets_every_byte_in_smaller_parts(rig, broker, limit):
    broker.restart(limit)
    broker.start_post()
    drone, bodies = rig.start(3), {"bulk": os.urandom(200_000), "reading": os.urandom(60_000)}
    for kind, body in bodies.items():
        drone.send(Outgoing(1, body, kind, receipt=True))
    eventually(lambda: [report.outcome for report in drone.read_reports(None).items] == ["delivered"] * 2)
    drone.send(Outgoing(1, "fire", "alert"))
    assert eventually(lambda: broker.on("alert/3"))[0]["text"] == "fire"
    for kind, body in bodies.items():
        joined, parts = b"", broker.on(f"{kind}/3")
        # Mosquitto hangs up on what is too large, and that can cost the acknowledgement of a part.
        firsts = {part["offset"]: part["base64"] for part in parts}
        assert len(parts) - len(firsts) <= (0 if "max_packet_size" in limit else 2)
        assert all(firsts[part["offset"]] == part["base64"] for part in parts)
        for offset, text in firsts.items():
            assert offset == len(joined)
            joined += base64.b64decode(text)
        assert joined == body


def test_a_known_size_limit_costs_no_acknowledgement_of_a_consumer_that_begins_slowly(rig, broker):
    broker.restart("message_size_limit 2000")
    broker.start_post()

    def answers(message):
        # The bridge waits a second for the first part's answer, and then publishes the rest without waiting.
        if "/reading/" in message.topic and len(broker.on("reading/3")) == 1:
            time.sleep(1.2)
        return True

    broker.answers = answers
    drone = rig.start(3)
    for kind, size in ("bulk", 200_000), ("reading", 60_000):
        drone.send(Outgoing(1, os.urandom(size), kind, receipt=True))
    eventually(lambda: [report.outcome for report in drone.read_reports(None).items] == ["delivered"] * 2)
    offsets = [part["offset"] for part in broker.on("reading/3")]
    assert len(offsets) - len(set(offsets)) <= 2


@pytest.mark.parametrize("limit", ["message_size_limit 2000", "max_packet_size 2000"])
def test_the_reply_to_a_large_order_comes_without_its_members_if_it_must(rig, broker, other_fleet, limit):
    other_fleet.enrol_more("".join(f"{node},sensor,,\n" for node in range(4, 100)))
    broker.restart(limit)
    broker.start_post(rig=other_fleet).set_group("all", list(range(2, 100)))
    broker.await_subscription()
    broker.publish({"group": "all", "key": "all", "lifetime_s": 600, "text": "land"})
    assert eventually(lambda: broker.replies("all"))[0]["counts"] == {"accepted": 98}


def test_what_the_access_list_forbids_is_not_delivered_and_the_post_says_why(rig, broker):
    (rig.folder / "acl").write_text("user post\ntopic ping\ntopic embermesh/1/alert/#\n")
    broker.restart(f"acl_file {rig.folder}/acl")
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    sent = sensor.send(Outgoing(1, "smoke=4", receipt=True))
    eventually(lambda: "access list" in troubles(post))
    assert sensor.read_reports(None, wait_s=2).items == []
    broker.restart("")
    assert eventually(lambda: broker.on("reading/2"))[0]["id"] == sent
    eventually(lambda: sensor.read_reports(None).items and not troubles(post))


def test_tasks_are_taken_from_a_broker_that_forbids_the_replies(rig, broker):
    broker.start_post()
    broker.await_subscription()
    rig.kill(1)
    (rig.folder / "acl").write_text("user post\ntopic ping\ntopic embermesh/1/send\n")
    broker.restart(f"acl_file {rig.folder}/acl")
    for key in "abc":
        broker.publish(task(key))
    post = rig.restart(1)
    eventually(lambda: "embermesh/1/reply" in troubles(post))
    broker.publish(task("d"))
    eventually(lambda: texts_of_tasks(post) == list("abcd"))


def test_tls_proves_the_broker_and_the_post_to_each_other(rig, broker):
    def certify(name, *options):
        files = ["-keyout", f"{name}.key", "-out", f"{name}.pem", "-subj", f"/CN={name}"]
        command = ["openssl", "req", "-x509", "-nodes", "-newkey", "ed25519", *files, *options]
        subprocess.run(command, cwd=home, check=True, capture_output=True)

    home, port = rig.home(1), free_port()
    signed = ["-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE"]
    certify("ca")
    certify("stranger")
    certify("post", *signed)
    certify("broker", *signed, "-addext", "subjectAltName=IP:127.0.0.1")
    files = f"cafile {home}/ca.pem\ncertfile {home}/broker.pem\nkeyfile {home}/broker.key"
    broker.restart(f"listener {port} 127.0.0.1\n{files}\nrequire_certificate true")

    tls = "[post.mqtt.tls]\ncertificate = 'post.pem'\nkey = 'post.key'\nauthorities = "
    post = broker.start_post(more=tls + "'stranger.pem'", port=port)
    rig.start(2).send(Outgoing(1, "fire", "alert"))
    eventually(lambda: "UnknownIssuer" in troubles(post))
    assert not broker.on("alert/2")
    rig.kill(1)
    broker.start_post(more=tls + "'ca.pem'", port=port)
    assert eventually(lambda: broker.on("alert/2"))[0]["text"] == "fire"
    broker.await_subscription()


def test_recv_beside_the_bridge_sees_everything_and_takes_nothing_from_it(rig, broker):
    post = broker.start_post()
    eventually(lambda: post.status()["inbox_owner"] == "mqtt")
    sensor, printed = rig.start(2), rig.folder / "printed"
    with printed.open("w") as out:
        rig.spawn([BINARY, "recv", "--follow", "--json", "-s", rig.home(1) / "api.sock"], stdout=out, cwd=rig.folder)
    eventually(lambda: sensor.send(Outgoing(1, "probe")) and printed.read_text())
    sent = {one for _ in range(20) for one in sensor.send_batch([Outgoing(1, f"{n:300}") for n in range(50)])}
    eventually(lambda: {one["id"] for one in broker.on("reading/2")} >= sent)
    eventually(lambda: {json.loads(line)["id"] for line in printed.read_text().split("\n")[:-1]} >= sent)
    rig.kill(1)
    post = rig.start(1, "[post]")
    eventually(lambda: post.status()["inbox_owner"] != "mqtt")


def lose_the_nodes_disk(rig):
    rig.kill(1)
    shutil.rmtree(rig.home(1) / "data")
    rig.run("enrol", "fleet", "--replace", "1")


def test_a_task_that_is_published_again_after_the_node_lost_its_disk_runs_once(rig, broker):
    broker.start_post()
    broker.await_subscription()
    drone, order = rig.start(3), {"members": [3], "key": "all", "lifetime_s": 600, "text": "climb"}
    for publication in task("land"), order:
        broker.publish(publication)
    eventually(lambda: len(drone.read_inbox(None).items) == 2)
    position = drone.read_inbox(None).next
    drone.read_inbox(position, most=0)
    eventually(lambda: broker.replies("all"))
    lose_the_nodes_disk(rig)
    rig.restart(1)
    for publication in task("land"), order, task("land", text="dive"), task("last"):
        broker.publish(publication)
    assert [it.body for it in eventually(lambda: drone.read_inbox(position, wait_s=1).items)] == [b"last"]
    eventually(lambda: broker.replies("last"))
    *same, other = broker.replies("land")
    assert len(same) > 1 and len({reply["id"] for reply in same}) == 1 and other["refused"]["cause"] == "key_in_use"


def test_another_order_under_a_key_that_is_in_use_is_refused_with_that_cause(rig, broker):
    post = broker.start_post()
    broker.await_subscription()
    order = {"members": [3], "key": "all", "lifetime_s": 600, "text": "climb"}
    changes = [{"text": "land"}, {"members": [2, 3]}, {"lifetime_s": 60}, {"file": "climb.txt"}]
    others = [order | change for change in changes] + [order | {"members": None, "group": "role:drone"}]
    for publication in order, *others, task("last"):
        broker.publish(publication)
    eventually(lambda: broker.replies("last"))
    causes = [reply["refused"]["cause"] for reply in broker.replies("all") if "refused" in reply]
    assert (causes, texts_of_tasks(post)) == (["key_in_use"] * len(others), ["climb", "last"])


def test_the_bridge_settles_doubt_from_its_own_record_after_the_node_lost_its_disk(rig, broker):
    broker.start_post()
    sensor = rig.start(2)
    first = sensor.send(Outgoing(1, "before", receipt=True))
    eventually(lambda: sensor.read_reports(None).items)
    lose_the_nodes_disk(rig)
    waiting = sensor.send_batch([Outgoing(1, f"meanwhile {number}") for number in range(20)])
    post = rig.restart(1)
    eventually(lambda: len(broker.on("reading/2")) > 20)
    assert sorted(one["id"] for one in broker.on("reading/2")) == sorted([first, *waiting])
    assert post.doubts() == []


def test_an_order_that_is_repeated_with_its_bookings_runs_once_though_the_whole_post_was_replaced(rig):
    post, drone = rig.enrol().start(1, "[post]"), rig.start(3)
    bookings, ids = [post.book(Outgoing(3, "climb", "task")).booking], []
    for _ in range(2):
        post.set_group("wing", [3])
        post.send_order("wing", "climb", lifetime_s=600, key="one", bookings=bookings)
        ids.append(post.call("GET", "/v1/post/orders/one")["members"][0]["id"])
        eventually(lambda: drone.read_inbox(None).items)
        lose_the_nodes_disk(rig)
        shutil.rmtree(rig.home(1) / "post")
        rig.restart(1)
    assert [entry.id for entry in drone.read_inbox(None).items] * 2 == ids
