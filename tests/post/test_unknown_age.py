"""A message whose sender knew only the least that its age can be is shown so, wherever its age is shown."""

import test_mqtt
from playwright.sync_api import expect
from rig import eventually
from test_console import log_in
from test_sharing import chain

from embermesh import Outgoing

broker = test_mqtt.broker


def test_the_inbox_the_commands_and_every_posts_console_say_at_least(rig, page):
    far, _, near, sensor = chain(rig)
    sensor.send(Outgoing(3, "smoke", "alert", age_s=120))
    sensor.send(Outgoing(3, "wind", may_be_older=True))
    eventually(far.alerts)
    log_in(page, rig)
    expect(page.locator("#banner")).to_contain_text("2 min ago")
    expect(page.locator("#banner")).not_to_contain_text("at least")
    sensor.send(Outgoing(3, "fire", "alert", may_be_older=True))
    expect(page.locator("#banner")).to_contain_text("at least")
    entries = {(it.body, it.may_be_older) for it in near.read_inbox(None).items}
    assert entries == {(b"smoke", False), (b"wind", True), (b"fire", True)}
    lines = rig.run("post", "alerts", "--socket", rig.home(1) / "api.sock").decode().splitlines()
    assert {("fire" in line, "at least" in line) for line in lines} == {(True, True), (False, False)}
    eventually(lambda: far.call("GET", "/v1/post/nodes/4")["properties"]["reading_text"])
    views = [post.call("GET", "/v1/post/nodes/4")["properties"] for post in (far, near)]
    assert [(it["reading_may_be_older"], it["reading_hops"]) for it in views] == [(True, 1)] * 2


def test_mqtt_says_so(rig, broker):
    broker.start_post()
    rig.start(2).send_batch([Outgoing(1, "known"), Outgoing(1, "unknown", may_be_older=True)])
    eventually(lambda: len({it["id"] for it in broker.on("reading/2")}) == 2)
    assert {it["text"]: it.get("may_be_older") for it in broker.on("reading/2")} == {"known": None, "unknown": True}
