"""The MQTT bridge, against mosquitto."""

import base64
import getpass
import json
import os
import shutil
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import paho.mqtt.client as mqtt
import pytest
from paho.mqtt.enums import CallbackAPIVersion
from rig import PATIENCE_S, await_growth, eventually, free_port

from embermesh import Outgoing, Result

MOSQUITTO = shutil.which("mosquitto") or "/usr/sbin/mosquitto"


class Broker:
    """A mosquitto that needs a password, and a consumer whose session outlasts it."""

    def __init__(self, rig):
        self.rig, self.port, self.seen = rig, free_port(), []
        subprocess.run(["mosquitto_passwd", "-c", "-b", rig.folder / "passwords", "post", "two words"], check=True)
        (rig.folder / "mosquitto.conf").write_text(
            f"listener {self.port} 127.0.0.1\nuser {getpass.getuser()}\npassword_file {rig.folder}/passwords\n"
            f"persistence true\npersistence_location {rig.folder}/\nmax_queued_messages 0\nlog_type error\n"
        )
        self.start()
        subscribed = threading.Event()
        self.client = mqtt.Client(CallbackAPIVersion.VERSION2, "consumer", clean_session=False)
        self.client.on_message = lambda _, __, message: self.seen.append((message.topic, message.payload))
        self.client.on_subscribe = lambda *_: subscribed.set()
        self.client.username_pw_set("post", "two words")
        self.client.reconnect_delay_set(1, 1)
        self.client.connect("127.0.0.1", self.port)
        self.client.subscribe("embermesh/1/#", qos=1)
        self.client.loop_start()
        assert subscribed.wait(PATIENCE_S)

    def start(self):
        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        self.process = self.rig.spawn([MOSQUITTO, "-c", self.rig.folder / "mosquitto.conf"])
        eventually(listens)

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def start_post(self, may_send=True):
        self.rig.secret(1, "password", "two words\r\n")
        login = "username = 'post'\npassword_file = 'password'"
        sending = "may_send = true" if may_send else ""
        return self.rig.start(1, f"[post.mqtt]\nbroker = '127.0.0.1:{self.port}'\n{login}\n{sending}")

    def on(self, topic):
        return [json.loads(payload) for name, payload in list(self.seen) if name == f"embermesh/1/{topic}"]

    def publish(self, payload, **options):
        text = payload if isinstance(payload, str) else json.dumps(payload)
        self.client.publish("embermesh/1/send", text, qos=1, **options).wait_for_publish(PATIENCE_S)

    def replies(self, key):
        return [reply for reply in self.on("reply") if reply["key"] == key]

    def await_subscription(self):
        eventually(lambda: self.publish({"key": "probe"}) or self.replies("probe"))


@pytest.fixture
def broker(rig):
    broker = Broker(rig.enrol())
    yield broker
    broker.client.disconnect()
    broker.client.loop_stop()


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


def test_tasks_published_while_the_post_is_away_run_once_in_order_and_are_reported(rig, broker):
    broker.start_post().set_group("wing", [3])
    broker.await_subscription()
    rig.kill(1)
    keys = [f"task {number}" for number in range(300)]
    for key in [*keys, keys[0]]:
        broker.publish(task(key))
    broker.publish({"group": "wing", "key": "all", "lifetime_s": 600, "text": "land"})
    rig.restart(1)
    eventually(lambda: broker.replies(keys[20]))
    rig.kill(1)
    rig.restart(1)

    assert eventually(lambda: broker.replies("all"))[0]["state"] == "waiting"
    assert len({reply["id"] for reply in broker.replies(keys[0])}) == 1
    drone, entries, position = rig.start(3), [], None
    while len(entries) <= len(keys):
        page = drone.read_inbox(position, wait_s=PATIENCE_S)
        entries, position = entries + page.items, page.next
        assert page.items
    assert [entry.body.decode() for entry in entries] == [*keys, "land"]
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
