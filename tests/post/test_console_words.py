"""What the console says of nodes, values, tasks and files is true and whole."""

import json

import pytest
from playwright.sync_api import expect
from rig import eventually
from test_console import alert_from, log_in, photograph, send
from test_console_visible import IS_LEGIBLE, await_legible
from test_season import ask
from test_sharing import MEMBERS, start_beside

from embermesh import Outgoing


def test_a_sensor_that_sends_an_old_reading_through_a_relay_is_running(rig, page):
    post = rig.enrol("1,post,,\n2,truck,,\n3,sensor,,\n").start(1, "[post]")
    rig.start(2)
    start_beside(rig, 3, [2]).send(Outgoing(1, "t=20", age_s=2400, lifetime_s=86400))
    eventually(lambda: post.call("GET", "/v1/post/nodes/3")["properties"].get("reading_id"))
    assert post.call("POST", "/v1/post/retire", {"nodes": "3"}) == {"nodes": [], "still_heard": [3]}
    log_in(page, rig)
    expect(page.locator("#headlines")).to_contain_text("3 of 3")


def test_a_truck_is_live_only_with_a_path_to_a_post(rig, page):
    rig.enrol("1,truck,,\n2,sensor,,\n3,post,,\n").start(1, "[post]")
    rig.start(2)
    log_in(page, rig, "truck 1")
    expect(page.locator("#pulse.bad")).to_have_text("cut off: no path to any post")
    rig.start(3)
    expect(page.locator("#pulse.good")).to_have_text("live")


def test_the_retired_are_marked_and_leave_the_header_and_the_counts(rig, page):
    rig.enrol(MEMBERS).start(1, "[post]")
    start_beside(rig, 2, [1], "[post]")
    log_in(page, rig)
    expect(page.locator("#pulse")).to_have_text("cut off from post 3")
    assert [ask(rig, "retire", words)["nodes"] for words in ("3", "Ridge")] == [[3], [4]]
    expect(page.locator("#pulse")).to_have_text("live")
    expect(page.locator("#headlines")).to_contain_text("2 of 2")
    expect(page.locator("#legend")).to_contain_text("retired 2")


RECORD_LINES = """{
  const pens = CanvasRenderingContext2D.prototype, { stroke } = pens, { moveTo } = Path2D.prototype;
  Path2D.prototype.moveTo = function (...to) { this.parts = (this.parts ?? 0) + 1; moveTo.apply(this, to); };
  pens.stroke = function (path) { this.canvas.parts = path.parts; stroke.call(this, path); };
}"""


def test_a_chart_gives_a_points_whole_time_and_draws_no_line_across_a_silence(rig, page):
    post, sensor = rig.enrol().start(1, "[post]"), rig.start(2)
    sensor.send_batch([Outgoing(1, "temp_c=20", age_s=2400, lifetime_s=86400), Outgoing(1, "temp_c=90")])
    eventually(lambda: len(post.history(2, "temp_c")) == 2)
    page.add_init_script(RECORD_LINES)
    log_in(page, rig)
    page.fill("#find", "2")
    page.keyboard.press("Enter")
    chart = page.locator("#history canvas")
    assert eventually(lambda: chart.evaluate("(it) => it.parts")) == 2
    point = {"s_ago": 3480, "count": 2, "min": 20, "mean": 55, "max": 90}
    page.route("**/v1/post/history?*step_s=3600", lambda route: route.fulfill(json={"fields": {"peak": [point]}}))
    page.select_option("#history-span", "604800")
    expect(page.locator("#history b")).to_have_text("peak")
    chart.hover()
    expect(page.locator("#history-point")).to_have_text("peak was 55 (from 20 to 90), within the last 58 min")
    page.unroute_all(behavior="ignoreErrors")


def test_the_highest_values_take_any_capitals_and_count_the_rest(rig, page):
    rig.enrol("1,post,,\n" + "".join(f"{node},sensor,,\n" for node in range(2, 14))).start(1, "[post]")
    for node in range(2, 14):
        rig.start(node).send(Outgoing(1, json.dumps({"Temp_C" if node == 13 else "temp_c": node})))
    log_in(page, rig)
    page.select_option("#colour-by", "temp_c")
    expect(page.locator("#highest li").first).to_contain_text("sensor 13")
    expect(page.locator("#highest li").last).to_have_text("and 2 more nodes, at up to 3")


def test_a_task_that_was_typed_before_a_file_is_said_to_be_unsent(rig, page):
    rig.enrol().start(1, "[post]")
    log_in(page, rig)
    page.fill("#to", "2")
    page.fill("#text", "install")
    page.set_input_files("#file", {"name": "v2.bin", "mimeType": "application/octet-stream", "buffer": b"image"})
    page.click("#send")
    expect(page.locator("#sent.bad")).to_contain_text("Only the file was sent")
    expect(page.locator("#text")).to_have_value("install")


def test_an_alert_that_repeats_a_name_shows_each_value(rig, page):
    rig.enrol().start(1, "[post]")
    alert_from(rig.start(2), '{"msg":"FIRE","msg":"ok"}')
    log_in(page, rig)
    expect(page.locator("#banner li .body")).to_have_text('{"msg":"FIRE","msg":"ok"}')


def test_the_keyboard_stays_in_the_banner_after_an_acknowledgement(rig, page):
    rig.enrol().start(1, "[post]")
    for node in 2, 3:
        alert_from(rig.start(node), f"fire {node}")
    log_in(page, rig)
    expect(page.locator("#banner li")).to_have_count(2)
    page.locator("#banner li [data-action=acknowledge]:not(.unseen)").last.press("Enter")
    expect(page.locator("#banner li")).to_have_count(1)
    expect(page.locator("#banner-rows")).to_be_focused()


def test_files_that_come_together_are_all_announced_through_a_reload(rig, page):
    post, drone = rig.enrol().start(1, "[post]"), rig.start(3)
    log_in(page, rig)
    drone.send_batch([Outgoing(1, photograph(20), "bulk") for _ in range(4)])
    eventually(lambda: sum(bool(file["picture"]) for file in post.files()) == 4)
    page.reload()
    page.get_by_text("New picture from node 3, and 3 more").click()
    expect(page.locator("#new-file")).to_have_text("New picture from node 3, and 2 more")


def test_a_phone_shows_a_tasks_words_state_and_button(rig, page):
    rig.enrol().start(1, "[post]")
    page.set_viewport_size({"width": 390, "height": 700})
    log_in(page, rig)
    send(page, "2", words := "photograph sector 7 from the north")
    row = page.locator("#tasks tr")
    expect(row).to_contain_text("left.")
    for part in words, "accepted", "Cancel":
        eventually(lambda part=part: page.evaluate("void scrollTo(0, 1e6)") or row.evaluate(IS_LEGIBLE, part))


def order_behind_a_file(rig, page):
    post = rig.enrol().start(1, "[post]")
    post.send_order("2,3", "image", lifetime_s=3600, key="v2", file="v2.bin")
    post.send_order("2,3", "install", lifetime_s=3600, key="k1", after="v2")
    log_in(page, rig)
    return post


def test_a_blocking_order_is_named_by_its_words_and_a_members_cancel_warns_of_it(rig, page):
    order_behind_a_file(rig, page).send_order("2,3", "land", lifetime_s=3600, key="k2")
    page.click("[data-action=mapOrder][data-subject=k2]")
    expect(page.locator("#missing li").first).to_contain_text("the earlier order “install”")
    page.click("[data-action=mapOrder][data-subject=v2]")
    expect(page.locator("#progress-title")).to_contain_text("v2.bin")
    page.evaluate("window.leavesQuestionsOpen = true")
    page.locator("#missing").get_by_text("Cancel").first.click()
    await_legible(page.locator("#question"), "cancels what waits for it: install")


# These wait for what the page says now, and then judge it, so that they fail at once.
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Tasks knows nothing of a task's order")
@pytest.mark.parametrize(("row", "words"), [("install", "held"), ("a file of", "v2.bin")])
def test_tasks_and_orders_agree_on_a_file_and_the_task_that_waits_for_it(rig, page, row, words):
    order_behind_a_file(rig, page)
    assert words in page.locator("#tasks tr", has_text=row).first.inner_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the answer to Send knows nothing of earlier tasks")
def test_a_task_behind_one_that_waits_for_a_file_is_told_so(rig, page):
    order_behind_a_file(rig, page)
    send(page, "2", "land")
    assert "wait" in page.locator("#sent", has_text="Accepted").inner_text()
