"""What a post needs over a season: backups, writing off burnt nodes, and its picture for a GIS."""

import json
import os
import shutil
import subprocess
import threading
from pathlib import Path
from typing import Any

import pytest
import test_mqtt
from playwright.sync_api import Page, expect
from rig import BINARY, Rig, eventually
from test_console import log_in
from test_history import MEMBERS, read, remembered
from test_mqtt import Broker
from test_sharing import earn_health, start_beside

from embermesh import Node, Outgoing

broker = test_mqtt.broker


def offline(rig: Rig, *words: str | Path) -> subprocess.CompletedProcess[str]:
    command = [BINARY, *words, "--settings", rig.home(1) / "node.toml"]
    return subprocess.run(command, cwd=rig.folder, env=rig.environment, capture_output=True, text=True, check=False)


def await_a_post(node: Node) -> None:
    eventually(lambda: node.status()["reachable_posts"])


def ask(rig: Rig, *words: str) -> Any:
    return json.loads(rig.run(*words, "--json", "--socket", rig.home(1) / "api.sock"))


def test_backups_of_a_busy_post_are_whole_and_one_brings_back_both_its_folders(rig: Rig) -> None:
    post, sensor = rig.enrol(MEMBERS).start(1, "[post]"), rig.start(2)
    ask(rig, "group", "set", "ford", "2")
    read(sensor, *range(100))
    sensor.send(Outgoing(1, "flames", "alert"))
    eventually(lambda: len(remembered(post)) == 100 and post.call("GET", "/v1/post/alerts")["alerts"])
    is_done = threading.Event()

    def keep_busy() -> None:
        while not is_done.is_set():
            read(sensor, *[1000] * 20)

    (busy := threading.Thread(target=keep_busy)).start()
    try:
        made = [offline(rig, "post", "backup", f"backup-{count}") for count in range(5)]
    finally:
        is_done.set()
        busy.join()
    assert [it.stderr for it in made] == [""] * 5
    assert "is there already" in offline(rig, "post", "backup", "backup-0").stderr
    assert "stop it first" in offline(rig, "post", "restore", "backup-0").stderr
    rig.kill(1)
    assert "both folders hold a store" in offline(rig, "post", "restore", "backup-0").stderr
    for count in range(4):
        assert offline(rig, "post", "restore", f"backup-{count}", "--replace=data,post").returncode == 0
        assert offline(rig, "check").returncode == 0
    for folder in "data", "post":
        shutil.rmtree(rig.home(1) / folder)
    assert offline(rig, "post", "restore", "backup-4").returncode == 0
    status = rig.restart(1).status()
    assert status["in_doubt"] > 100 and not status["inbox_unread"] and not status["faults"]
    assert remembered(post)[:100] == list(range(100)) and ask(rig, "group", "members", "ford")["members"] == [2]
    assert [it["body"]["text"] for it in post.call("GET", "/v1/post/alerts")["alerts"]] == ["flames"]


def test_a_copy_that_lacks_a_segment_is_refused_and_replaces_nothing(rig: Rig) -> None:
    post, sensor = rig.enrol(MEMBERS).start(1, "[post]"), rig.start(2)
    for _ in range(3):
        sensor.send(Outgoing(1, os.urandom(2_000_000), "bulk"))
    eventually(lambda: post.status()["inbox_unread"] == 3)
    assert offline(rig, "post", "backup", "backup").returncode == 0
    rig.kill(1)
    first, *others = sorted((rig.folder / "backup/data").glob("v1-*.log"))
    assert others
    first.unlink()
    assert "missing or damaged" in offline(rig, "post", "restore", "backup", "--replace=data,post").stderr
    assert offline(rig, "check").returncode == 0
    min((rig.home(1) / "data").glob("v1-*.log")).unlink()
    assert "lacks a segment" in offline(rig, "check").stderr


def test_a_post_that_is_restored_with_its_bridge_does_not_call_expired_what_a_consumer_had(
    rig: Rig, broker: Broker
) -> None:
    def outcomes(message: str) -> set[str]:
        return {report.outcome for report in sensor.watch_reports(None).items if report.id == message} - {"overdue"}

    broker.start_post(may_send=False)
    first = (sensor := rig.start(2)).send(Outgoing(1, "smoke=4", receipt=True))
    eventually(lambda: outcomes(first))
    assert offline(rig, "post", "backup", "backup").returncode == 0
    broker.answers = lambda _: False
    alert = sensor.send(Outgoing(1, "flames", "alert", receipt=True))
    eventually(lambda: broker.on("alert/2"))
    rig.kill(1)
    for folder in "data", "post":
        shutil.rmtree(rig.home(1) / folder)
    sensor.cancel(alert)
    assert offline(rig, "post", "restore", "backup").returncode == 0
    rig.restart(1)
    assert eventually(lambda: outcomes(alert)) == {"in_doubt"}


def test_a_folder_that_holds_the_other_is_neither_backed_up_nor_replaced(rig: Rig) -> None:
    rig.enrol(MEMBERS).start(1, "[post]")
    assert offline(rig, "post", "backup", "backup").returncode == 0
    rig.kill(1)
    (rig.home(1) / "node.toml").write_text("[post]\nfolder = '.'\n")
    for words in ["backup", "another"], ["restore", "backup", "--replace=post"]:
        assert "a folder of its own" in offline(rig, "post", *words).stderr


def test_retired_nodes_leave_groups_and_orders_and_what_they_sent_still_arrives(rig: Rig) -> None:
    post, ford = rig.enrol(MEMBERS).start(1, "[post]"), rig.start(2)
    ask(rig, "group", "set", "all", "2", "3", "4")
    ask(rig, "group", "send", "all", "sample", "--key=first")
    eventually(lambda: ford.status()["neighbours"] and post.fleet_health(state="heard"))
    assert ask(rig, "retire", "area:38,-123,39,-122") == {"nodes": [3, 4], "still_heard": [2]}
    order = ask(rig, "group", "state", "first")
    assert (order["retired"], [it["node"] for it in order["members"]], sum(order["counts"].values())) == (2, [2], 1)
    rig.kill(1)
    rig.restart(1)
    assert ask(rig, "group", "members", "all") == ask(rig, "group", "members", "role:sensor") == {"members": [2]}
    assert [it["node"] for it in ask(rig, "group", "send", "all", "again", "--key=second")["members"]] == [2]
    read(rig.start(3), 21)
    eventually(lambda: remembered(post, 3) == [21])
    assert [it["node"] for it in post.fleet_health(state="retired")] == [3, 4]
    assert ask(rig, "retire", "2-3", "--undo")["nodes"] == [3]
    assert ask(rig, "group", "list")["groups"] == {"all": 2}


def test_the_silent_are_grouped_by_cause_and_a_dead_application_shows(rig: Rig, page: Page) -> None:
    post, ford = rig.enrol(MEMBERS).start(1, "[post]\nsilent_after_s = 3"), rig.start(2)
    ridge, gully = rig.start(3), start_beside(rig, 4, [3])
    read(ford, 20)
    for node in ridge, gully:
        await_a_post(node)
        earn_health(node, 1)
    eventually(lambda: [hop["node"] for hop in post.fleet_health(node=4)[0]["path"]] == [3, 1])
    rig.kill(3)
    eventually(lambda: post.call("GET", "/v1/post/health")["cut_off"] == [{"node": 3, "name": "Ridge", "behind": 1}])
    eventually(lambda: post.fleet_health(node=2)[0]["readings_have_stopped"])
    log_in(page, rig)
    expect(page.locator("#health-causes")).to_contain_text("1 silent behind")
    expect(page.locator("#health")).to_contain_text("no reading for")


def test_geojson_has_numbers_and_states(rig: Rig) -> None:
    post = rig.enrol(MEMBERS).start(1, "[post]")
    ask(rig, "post", "add-rule", "temp_c > 60 and wind.mps > 2")
    ask(rig, "retire", "4")
    read(rig.start(2), 71.5)
    eventually(lambda: remembered(post))
    nodes = {it["id"]: it["properties"] for it in ask(rig, "post", "geojson", "nodes")["features"]}
    assert [nodes[node]["state"] for node in (2, 3, 4)] == ["heard", "never_heard", "retired"]
    assert (nodes[2]["field_temp_c"], nodes[2]["field_wind.mps"]) == (71.5, 3)
    [alert] = eventually(lambda: ask(rig, "post", "geojson", "alerts")["features"])
    assert alert["geometry"]["coordinates"] == [-122.68, 38.51]
    wanted = {"state": "new", "cause": "rule", "name": "Ford", "field_temp_c": 71.5, "field_wind.mps": 3}
    assert wanted.items() <= alert["properties"].items()


def test_recv_gets_an_alert_ahead_of_a_backlog_and_everything_once(rig: Rig) -> None:
    post, sensor = rig.enrol(MEMBERS).start(1, "[post]"), rig.start(2)
    read(sensor, *range(2500))
    eventually(lambda: post.status()["inbox_unread"] == 2500)
    alert = sensor.send(Outgoing(1, "flames", "alert"))
    eventually(lambda: post.status()["inbox_unread"] == 2501)
    assert [it["id"] for it in post.call("GET", "/v1/inbox/watch/urgent", wait_s=30)["items"]] == [alert]
    assert ask(rig, "recv", "--count=1")["id"] == alert
    rig.kill(1)
    rig.restart(1)
    rest = rig.run("recv", "--json", "--count=2500", "--wait=2m", "--socket", rig.home(1) / "api.sock").splitlines()
    assert len({json.loads(line)["id"] for line in rest} - {alert}) == 2500


@pytest.mark.parametrize("release", ["release_0_6", "last_release"])
def test_an_earlier_releases_recv_gets_everything_once_with_an_alert_behind_a_backlog(
    rig: Rig, request: pytest.FixtureRequest, release: str
) -> None:
    post, sensor = rig.enrol(MEMBERS).start(1, "[post]"), rig.start(2)
    command = [request.getfixturevalue(release), "recv", "--json", "--socket", str(rig.home(1) / "api.sock")]
    subprocess.run(command, env=rig.environment, check=True)
    read(sensor, *range(1100))
    eventually(lambda: post.status()["inbox_unread"] == 1100)
    alert = sensor.send(Outgoing(1, "flames", "alert"))
    eventually(lambda: post.status()["inbox_unread"] == 1101)
    command += ["--count=1101", "--wait=2m"]
    ids = [json.loads(line)["id"] for line in subprocess.check_output(command, env=rig.environment).splitlines()]
    assert alert in ids and len(set(ids)) == 1101
