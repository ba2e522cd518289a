"""What a post remembers of its readings, its rules, and how it explains a silent valley."""

import csv
import json
import os
import subprocess

import pytest
from playwright.sync_api import expect
from rig import eventually
from test_console import log_in, painted, press_when_live, take_everything
from test_sharing import earn_health, start_beside

from embermesh import Outgoing, Refused

MEMBERS = "1,post,38.5,-122.7\n2,sensor,38.51,-122.68,Ford\n3,sensor,38.5,-122.66,Ridge\n4,sensor,38.51,-122.64,Gully\n"
SCREENS = {"desktop": {"width": 1440, "height": 900}, "tablet": {"width": 820, "height": 1180}}
COLDEST, HOTTEST = "3f7fe0", "ff3b30"


def read(node, *values):
    node.send_batch([Outgoing(1, json.dumps({"temp_c": value, "wind": {"mps": 3}, "=x": 1})) for value in values])


def remembered(post, node=2):
    return sorted(point["mean"] for point in post.history(node, "temp_c"))


def photograph(page, name):
    """`EMBERMESH_SCREENSHOTS` names a folder for pictures of the console."""
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    if folder := os.environ.get("EMBERMESH_SCREENSHOTS"):
        page.screenshot(path=f"{folder}/{name}.png", full_page=True)


def test_each_reading_is_remembered_once_through_crashes_and_comes_as_csv(rig):
    post, sensor = rig.enrol(MEMBERS).start(1, "[post]"), rig.start(2)
    for first in 0, 100, 200:
        read(sensor, *range(first, first + 100))
        eventually(lambda: post.status()["inbox_unread"] == 100)
        take_everything(post.read_inbox)
        rig.kill(1)
        rig.restart(1)
    eventually(lambda: len(remembered(post)) >= 300)
    assert remembered(post) == list(range(300))

    text = rig.run("post", "history", "--last=7d", "--socket", rig.home(1) / "api.sock").decode()
    rows = list(csv.DictReader(text.splitlines()))
    assert {(row["node"], row["field"]) for row in rows} == {("2", "temp_c"), ("2", "wind.mps"), ("2", "'=x")}
    assert sorted(float(row["max"]) for row in rows if row["field"] == "temp_c") == list(range(300))
    hours = post.call("GET", "/v1/post/history", node=2, span_s=604_800, step_s=3600)["fields"]["temp_c"]
    assert (sum(it["count"] for it in hours), hours[0]["min"], hours[-1]["max"]) == (300, 0, 299)
    for query, cause in ({}, "bad_request"), ({"node": 9}, "unknown_node"), ({"node": 2, "span_s": -1}, "bad_request"):
        with pytest.raises(Refused) as refusal:
            post.call("GET", "/v1/post/history", **query)
        assert refusal.value.cause == cause


@pytest.mark.xfail(reason="an open bug", raises=AssertionError)
def test_an_export_rounds_its_means(rig):
    post, sensor = rig.enrol(MEMBERS).start(1, "[post]"), rig.start(2)
    read(sensor, 0.1, 0.2, 0.4)
    eventually(lambda: len(remembered(post)) == 3)
    text = rig.run("post", "history", "--last=7d", "--step=1h", "--socket", rig.home(1) / "api.sock").decode()
    assert all(len(row["mean"]) < 12 for row in csv.DictReader(text.splitlines())), text


def test_the_history_that_0_5_0_wrote_opens_whole_and_goes_on(rig, release_0_5):
    def figures():
        answers = (post.call("GET", "/v1/post/history", node=2, span_s=86_400, step_s=step_s) for step_s in (1, 3600))
        singly, hourly = (answer["fields"].get("temp_c", []) for answer in answers)
        return sorted(it["mean"] for it in singly), sum(it["count"] for it in hourly)

    (rig.folder / "list.csv").write_text("node,role\n1,post\n2,sensor\n")
    for command in ["init", "fleet"], ["enrol", "fleet", "--list", "list.csv"]:
        subprocess.run([release_0_5, *command], cwd=rig.folder, env=rig.environment, check=True)
    post, sensor = start_beside(rig, 1, [], "[post]", release_0_5), start_beside(rig, 2, [1], "", release_0_5)
    sensor.send_batch([Outgoing(1, f"temp_c={it}", age_s=300 * it, lifetime_s=86_400) for it in range(99, 0, -1)])
    eventually(lambda: figures() == (list(range(1, 100)), 99))
    take_everything(post.read_inbox)
    rig.kill(1)
    rig.restart(1)
    assert figures() == (list(range(1, 100)), 99)
    sensor.send(Outgoing(1, "temp_c=0"))
    eventually(lambda: figures() == (list(range(100)), 100))


def test_a_damaged_history_is_set_aside_and_the_post_goes_on_remembering(rig):
    post, sensor = rig.enrol(MEMBERS).start(1, "[post]"), rig.start(2)
    read(sensor, 1)
    eventually(lambda: remembered(post))
    rig.kill(1)
    for path in (rig.home(1) / "post/history").iterdir():
        path.write_bytes(b"?" * 8192)
    rig.restart(1)
    read(sensor, 2)
    eventually(lambda: remembered(post) == [1, 2])
    assert len(list((rig.home(1) / "post").glob("history-damaged-*/readings.sqlite"))) == 1


@pytest.mark.parametrize("screen", SCREENS)
def test_a_sensor_that_heats_up_shows_on_the_map_in_a_chart_and_as_an_alert(rig, page, screen):
    post, cool, hot = rig.enrol(MEMBERS).start(1, "[post]"), rig.start(2), rig.start(4)
    page.set_viewport_size(SCREENS[screen])
    log_in(page, rig)
    for rule, shown, words in ("temp_c is hot", "#rule-problem", "is no rule"), ("temp_c>60", "#rules", "temp_c > 60"):
        page.fill("#rule", rule)
        page.click("text=Add rule")
        expect(page.locator(shown)).to_contain_text(words)
    read(cool, 20)
    read(hot, 30, 61)
    eventually(post.alerts)
    read(hot, 100)
    expect(page.locator("#banner li")).to_contain_text(["temp_c is 61 (rule: temp_c > 60)"])
    page.select_option("#colour-by", "temp_c")
    expect(page.locator("#field-legend")).to_contain_text("84 to 100 1")
    press_when_live(page.locator("#banner li [data-action=acknowledge]"))
    eventually(lambda: painted(page, HOTTEST))
    assert painted(page, COLDEST)[-1] < 0.5 < painted(page, HOTTEST)[0]

    page.click("#health >> text=Gully")
    page.select_option("#history-span", "604800")
    expect(page.locator("#history figcaption .body")).to_have_text(["=x", "temp_c", "wind.mps"])
    photograph(page, f"history-{screen}")
    page.get_by_label("Remove temp_c > 60").click()
    expect(page.locator("#rules")).to_have_text("There are none.")
    assert len(post.alerts()) == 1


@pytest.mark.parametrize("screen", SCREENS)
def test_a_silent_node_is_shown_with_its_last_path_and_the_nearest_node_still_heard(rig, page, screen):
    post = rig.enrol(MEMBERS).start(1, "[post]\nsilent_after_s = 6")
    for sensor in [start_beside(rig, node, [node - 1]) for node in (2, 3, 4)]:
        eventually(lambda sensor=sensor: sensor.status()["reachable_posts"])
        earn_health(sensor, 1)
    eventually(lambda: all(one["health"] for one in post.fleet_health()))
    rig.kill(3)
    eventually(lambda: [one["nearest_heard"] for one in post.fleet_health()] == [2, 2, None])
    listed = rig.run("post", "health", "--node=4", "--socket", rig.home(1) / "api.sock")
    assert b"last path 3 > 2 > 1, still heard from node 2 on" in listed

    page.set_viewport_size(SCREENS[screen])
    log_in(page, rig)
    page.click("#health >> text=Gully")
    expect(page.locator("#node")).to_contain_text("→ Ridge (3) → Ford (2) → post 1")
    expect(page.locator("#node")).to_contain_text("nearest still heard: Ford (2)")
    assert painted(page, "ff5c6c")
    photograph(page, f"silence-{screen}")
