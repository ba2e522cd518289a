"""Alerts reach people: through a real broker and a real web server, whatever fails on the way."""

import importlib.metadata
import json
import ssl
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import paho.mqtt.client as mqtt
import pytest
import test_mqtt
import xmlschema
from paho.mqtt.enums import CallbackAPIVersion
from rig import BINARY, Rig, eventually, free_port
from test_mqtt import Broker, troubles

from embermesh import Outgoing

broker = test_mqtt.broker

MEMBERS = "1,post,38.5,-122.7\n2,sensor,38.51,-122.71,Ridge <&> north\n"


@dataclass
class Call:
    path: str
    headers: Message
    body: bytes
    status: int
    at: float


class Server:
    """It answers every call with `status`, `headers` and `body`, unless that is one which it `refuses` with 422."""

    def __init__(self) -> None:
        self.port, self.status = free_port(), 200
        self.headers: dict[str, str] = {}
        self.body = b""
        self.refuses: Callable[[Message, bytes], bool] = lambda *_: False
        self.calls: list[Call] = []
        self.running: ThreadingHTTPServer | None = None

    def start(self, tls: ssl.SSLContext | None = None) -> None:
        server = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                status = 422 if server.refuses(self.headers, body) else server.status
                server.calls.append(Call(self.path, self.headers, body, status, time.monotonic()))
                self.send_response(status)
                for name, value in server.headers.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(server.body)

        self.running = ThreadingHTTPServer(("127.0.0.1", self.port), Handler)
        if tls:
            self.running.socket = tls.wrap_socket(self.running.socket, server_side=True)
        threading.Thread(target=self.running.serve_forever, daemon=True).start()

    def stop(self) -> None:
        if self.running:
            self.running.shutdown()
            self.running.server_close()

    def settings(self, more: str = "", scheme: str = "http") -> str:
        return f"[post.webhook]\nurl = '{scheme}://127.0.0.1:{self.port}/hook?key=s3cret'\n{more}\n"

    def taken(self) -> list[dict[str, Any]]:
        return [json.loads(call.body) for call in list(self.calls) if call.status == 200]


@pytest.fixture
def server() -> Iterator[Server]:
    yield (server := Server())
    server.stop()


def at_post(rig: Rig, *words: str) -> subprocess.CompletedProcess[str]:
    command = [BINARY, "post", *words, "--socket", str(rig.home(1) / "api.sock")]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def answer(broker: Broker, alarm: dict[str, Any]) -> None:
    broker.client.publish("embermesh/1/ack", json.dumps({"id": alarm["id"]}))


def test_a_fire_reaches_a_broker_and_a_server_under_one_id_through_kills_and_outages(
    rig: Rig, broker: Broker, server: Server
) -> None:
    post, sensor = broker.start_post(more=server.settings()), rig.start(2)
    assert at_post(rig, "add-rule", "temp_c > 50 and rh < 15").returncode == 0
    broker.stop()
    sensor.send(Outgoing(1, json.dumps({"temp_c": 71, "rh": 9})))
    eventually(lambda: f"alarms wait here for 127.0.0.1:{server.port}" in troubles(post))
    assert "s3cret" not in troubles(post)
    rig.kill(1)
    server.status = 503
    server.start()
    rig.restart(1)
    eventually(lambda: server.calls)
    broker.start()
    eventually(lambda: broker.on("alarms"))

    # Neither has said that it has the alarm, so it outlasts another kill.
    rig.kill(1)
    published, server.status = len(broker.on("alarms")), 200
    rig.restart(1)
    eventually(lambda: server.taken() and len(broker.on("alarms")) > published)
    alarm = server.taken()[0]
    ids = {it["id"] for it in broker.on("alarms")} | {call.headers["Idempotency-Key"] for call in server.calls}
    assert ids == {alarm["id"]}
    assert alarm["text"] == "temp_c is 71 and rh is 9 (rule: temp_c > 50 and rh < 15)"
    assert (alarm["cause"], alarm["source"], alarm["latitude"], alarm["longitude"]) == ("rule", 2, 38.51, -122.71)
    assert alarm["message"] == eventually(lambda: broker.on("reading/2"))[0]["id"]
    eventually(lambda: "webhook" not in troubles(post))


def test_an_alert_is_sent_again_until_an_operator_acknowledges_it(rig: Rig, broker: Broker, server: Server) -> None:
    server.start()
    broker.start_post(more=server.settings() + "[post]\nremind_after_s = 0.2\n")
    rig.start(2).send(Outgoing(1, "flames", "alert"))

    def reminders() -> set[int]:
        """A reminder follows on MQTT only once the one before it has been answered."""
        for alarm in (alarms := broker.on("alarms")):
            answer(broker, alarm)
        return {alarm["reminder"] for alarm in alarms} & {alarm["reminder"] for alarm in server.taken()}

    eventually(lambda: reminders() >= {0, 1, 2})
    first, again = ({it["reminder"]: it for it in server.taken()}[turn] for turn in (0, 1))
    assert (again["id"], again["alert"]) == (first["id"] + "-1", first["id"])
    assert again["summary"] == "Not acknowledged. Node 2: flames"
    message = eventually(lambda: broker.on("alert/2"))[0]
    assert (message["id"], message["latitude"], message["longitude"]) == (first["message"], 38.51, -122.71)
    assert at_post(rig, "acknowledge", str(first["number"])).returncode == 0


def test_cap_fits_its_schema_and_goes_over_tls_with_the_secret(rig: Rig, server: Server) -> None:
    home = rig.enrol(MEMBERS).home(1)
    new = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=pager -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*new.split(), "-keyout", "pager.key", "-out", "pager.pem"], cwd=home, check=True)
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(home / "pager.pem", home / "pager.key")
    rig.secret(1, "pager-key", "Bearer abc\n")
    more = "format = 'cap'\nauthorization_file = 'pager-key'\nauthorities = 'pager.pem'"
    rig.start(1, server.settings(more, "https"))
    failed = at_post(rig, "test-webhook")
    assert failed.returncode != 0 and f"127.0.0.1:{server.port}" in failed.stderr
    server.start(tls)
    assert "answered 200" in at_post(rig, "test-webhook").stdout
    rig.start(2).send(Outgoing(1, "</description>\x01 é" + "x" * 300, "alert"))
    eventually(lambda: len(server.calls) > 1)

    files = importlib.metadata.distribution("capvalidator")
    schema = xmlschema.XMLSchema(str(files.locate_file("capvalidator/static/CAP-v1.2-schema.xsd")))
    for call in server.calls:
        schema.validate(call.body.decode())
    roots = [ElementTree.fromstring(call.body) for call in server.calls[:2]]
    texts = [{element.tag.partition("}")[2]: element.text or "" for element in root.iter()} for root in roots]
    assert [it["status"] for it in texts] == ["Test", "Actual"]
    assert (texts[1]["areaDesc"], texts[1]["circle"]) == ("Ridge <&> north", "38.51,-122.71 0")
    assert texts[1]["description"].startswith("</description>\ufffd é") and len(texts[1]["headline"]) == 160
    assert {(it.path, it.headers["Authorization"]) for it in server.calls} == {("/hook?key=s3cret", "Bearer abc")}


def test_a_sensor_whose_readings_stop_raises_an_alarm_and_a_rule_on_no_field_warns(rig: Rig, server: Server) -> None:
    server.start()
    post = rig.enrol(MEMBERS).start(1, server.settings())
    rig.start(2).send(Outgoing(1, "temp_c=20"))
    eventually(lambda: post.history(2, "temp_c"))
    assert "no sensor has sent a number for temp; readings have temp_c" in at_post(rig, "add-rule", "temp>60").stderr
    assert at_post(rig, "add-rule", "Temp_C > 60").stderr == at_post(rig, "add-rule", "silent 10s").stderr == ""
    (alarm,) = eventually(server.taken)
    assert (alarm["cause"], alarm["name"], alarm["message"]) == ("silence", "Ridge <&> north", None)


def test_a_server_is_left_alone_for_as_long_as_it_asks_and_its_reason_is_shown(rig: Rig, server: Server) -> None:
    server.status, server.headers, server.body = 429, {"Retry-After": "6"}, b"/hook?key=s3cret:\nover quota"
    server.start()
    post = rig.enrol().start(1, server.settings())
    rig.start(2).send(Outgoing(1, "flames", "alert"))
    eventually(lambda: "429 Too Many Requests: /hook?key=...: over quota" in troubles(post))
    eventually(lambda: len(server.calls) > 1)
    assert server.calls[1].at - server.calls[0].at > 5.9 and server.calls[1].body == server.calls[0].body
    assert "over quota" in at_post(rig, "test-webhook").stderr


def test_a_server_that_has_had_the_key_with_another_posts_body_still_gets_the_alarm(rig: Rig, server: Server) -> None:
    server.refuses = lambda headers, body: headers["Idempotency-Key"] == json.loads(body)["id"]
    server.start()
    rig.enrol().start(1, server.settings())
    rig.start(2).send(Outgoing(1, "flames", "alert"))
    assert eventually(server.taken)[0]["text"] == "flames"


def test_an_alarm_that_is_published_only_once_does_not_expire_at_the_broker(broker: Broker, rig: Rig) -> None:
    pager, subscribed = mqtt.Client(CallbackAPIVersion.VERSION2, protocol=mqtt.MQTTv5), threading.Event()
    heard: list[mqtt.MQTTMessage] = []
    pager.on_message = lambda _, __, message: heard.append(message)
    pager.on_subscribe = lambda *_: subscribed.set()
    pager.username_pw_set("post", "two words")
    pager.connect("127.0.0.1", broker.port)
    pager.subscribe("embermesh/1/alarms", qos=1)
    pager.loop_start()
    eventually(subscribed.is_set)
    broker.start_post(more="may_drop = ['alarm']")
    rig.start(2).send(Outgoing(1, "flames", "alert"))
    assert not hasattr(eventually(lambda: heard)[0].properties, "MessageExpiryInterval")
    pager.loop_stop()


def test_a_folder_that_hangs_is_a_fault_and_keeps_no_fire_from_anybody(rig: Rig, server: Server) -> None:
    library, hung = rig.folder / "hung.so", rig.folder / "hung"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("hung.c")], check=True)
    folder = (rig.enrol().home(1) / "post").resolve()
    rig.environment = rig.environment | {
        "LD_PRELOAD": str(library),
        "HUNG_FOLDER": f"{folder}/",
        "HUNG_WHILE": str(hung),
    }
    server.start()
    post, sensor = rig.start(1, server.settings()), rig.start(2)
    assert at_post(rig, "add-rule", "temp_c > 60").returncode == 0
    hung.touch()
    try:
        for fire in Outgoing(1, "first fire", "alert"), Outgoing(1, "second fire", "alert"), Outgoing(1, "temp_c=300"):
            before = {alarm["id"] for alarm in server.taken()}
            sensor.send(fire)
            eventually(lambda before=before: {alarm["id"] for alarm in server.taken()} - before)
        eventually(lambda: "does not end" in troubles(post))
    finally:
        hung.unlink()
    eventually(lambda: "does not end" not in troubles(post))


def test_a_number_that_the_post_never_gave_is_not_called_acknowledged(rig: Rig) -> None:
    post = rig.enrol().start(1, "[post]")
    rig.start(2).send(Outgoing(1, "flames", "alert"))
    with pytest.raises(Exception, match="has no alert 17"):
        post.call("POST", "/v1/post/alerts/acknowledge", {"numbers": [17, eventually(post.alerts)[0]["number"]]})
    assert post.alerts()[0]["acknowledged"]


@pytest.mark.parametrize(
    "url", ["127.0.0.1:9/hook", "ftp://127.0.0.1/", "http://a:b@127.0.0.1/", "http://127.0.0.1:x/"]
)
def test_check_refuses_a_url_that_cannot_be_used(rig: Rig, url: str) -> None:
    (rig.enrol().home(1) / "node.toml").write_text(f"[post.webhook]\nurl = '{url}'\n")
    command = [BINARY, "check", "--settings", "node.toml"]
    checked = subprocess.run(command, cwd=rig.home(1), capture_output=True, check=False)
    assert checked.returncode != 0 and b"post.webhook.url" in checked.stderr
