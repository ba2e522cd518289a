"""The fleet's health, from a node's application to its post's console and metrics."""

import pytest
from playwright.sync_api import expect
from rig import eventually
from test_console import log_in

from embermesh import Outgoing, Refused

MEMBERS = "1,post,,\n2,sensor,,,Ridge\n3,sensor,,\n4,drone,,\n5,truck,,\n"


def test_a_post_shows_health_and_who_is_silent_or_revoked_also_after_a_crash(rig, page):
    post, sensor, other = rig.enrol(MEMBERS).start(1, "[post]\nsilent_after_s = 6"), rig.start(2), rig.start(3)
    sensor.set_health(battery=71.5)
    rig.run("health", "volts=12", "battery=9", "--socket", rig.home(3) / "api.sock")
    for node in sensor, other:
        node.send_batch([Outgoing(1, bytes(300)) for _ in range(20)])
    eventually(lambda: sum(bool(one["health"]) for one in post.fleet_health()) == 2)
    rig.run("revoke", "fleet", "4")
    rig.run("publish", *(rig.folder / "fleet/decrees").iterdir(), "--socket", rig.home(1) / "api.sock")
    rig.kill(2)
    rig.kill(1)
    rig.restart(1)
    states = [(2, "silent"), (4, "revoked"), (3, "heard"), (5, "never_heard")]
    eventually(lambda: [(one["node"], one["state"]) for one in post.fleet_health()] == states)

    [health] = [one["health"] for one in post.fleet_health(node=2)]
    assert health["gauges"] == {"battery": 71.5} and health["version"] in rig.run("--version").decode()
    assert 10 < health["backlog"] < 20
    assert b"volts 12" in rig.run("post", "health", "--node=3", "--socket", rig.home(1) / "api.sock")
    address, token = f"http://127.0.0.1:{rig.console_port}/v1/post/metrics", {"Authorization": f"Bearer {rig.token}"}
    metrics = page.request.get(address, headers=token).text()
    for line in 'nodes{state="silent"} 1', 'state{node="4",state="revoked"} 1', 'gauge{node="2",name="battery"} 71.5':
        assert f"embermesh_fleet_{line}" in metrics
    log_in(page, rig)
    expect(page.locator("#health-counts .pill")).to_have_text(["1 silent", "1 revoked", "1 heard", "1 never heard"])
    expect(page.locator("#health tr", has_text="Ridge (2)")).to_contain_text("battery 71.5")
    page.click("#health-counts >> text=1 revoked")
    expect(page.locator("#health td:first-child")).to_have_text(["drone 4"])
    page.click("#health-counts >> text=1 revoked")
    page.click("text=lowest battery")
    expect(page.locator("#health td:first-child")).to_have_text(["sensor 3", "Ridge (2)"])
    assert [one["node"] for one in post.fleet_health(state="silent", lowest="battery")] == [2]
    listed = rig.run("post", "health", "--state=silent", "--lowest=battery", "--socket", rig.home(1) / "api.sock")
    assert listed.startswith(b'node 2 "Ridge": silent') and listed.count(b"\n") == 1
    page.click("#health >> text=sensor 3")
    expect(page.locator("#health tr")).to_have_count(1)


def test_bad_gauges_are_refused(rig):
    sensor = rig.enrol().start(2)
    for gauges in {"a b": 1}, {"x" * 17: 1}, dict.fromkeys("abcde", 1), {"a": 1e39}, {"a": "full"}:
        with pytest.raises(Refused):
            sensor.set_health(**gauges)
