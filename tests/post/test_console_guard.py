"""No button acknowledges an alert unseen, and no question hides a new one."""

import time

import pytest
from playwright.sync_api import expect
from rig import eventually
from test_console import alert_from, log_in, press_when_live, read_and_acknowledge
from test_console_truth import unacknowledged

from embermesh import Outgoing

# Leaves only the last 12 pixels of the first row in sight, and finds the part of its button that is among them.
CUT_OFF = """(list) => {
  list.scrollTop = list.firstChild.offsetHeight - 12;
  const { left, bottom } = list.firstChild.lastChild.getBoundingClientRect();
  return [left + 20, bottom - 3];
}"""
PRESS_WHAT_APPEARS = """(list) => new MutationObserver(() => {
  for (const row of list.children) if (row.textContent.includes("FIRE") && !window.pressed) {
    window.pressed = true;
    row.lastChild.click();
  }
}).observe(list, { childList: true })"""


@pytest.mark.parametrize(("how", "size"), [("mouse", (1280, 750)), ("touch", (768, 1024)), ("keys", (390, 700))])
def test_a_row_whose_words_are_out_of_sight_cannot_be_acknowledged(rig, page, how, size):
    post, sensor = rig.enrol().start(1, "[post]"), rig.start(2)
    page.set_viewport_size({"width": size[0], "height": size[1]})
    for text in *(f"battery {number}" for number in range(12)), "FIRE":
        alert_from(sensor, text)
    eventually(lambda: len(post.alerts()) == 13)
    log_in(page, rig)
    button = page.locator("#banner li").first.get_by_text("Acknowledge")
    # A browser moves a touch to the nearest live button, which may be the one for all rows in sight.
    page.evaluate("window.leavesQuestionsOpen = true")
    spot = page.locator("#banner-rows").evaluate(CUT_OFF)
    page.wait_for_timeout(1000)
    if how == "keys":
        button.evaluate("(it) => it.focus({ preventScroll: true })")
        page.keyboard.press("Enter")
    else:
        (page.mouse.click if how == "mouse" else page.touchscreen.tap)(*spot)
    page.wait_for_timeout(1000)
    assert len(unacknowledged(post)) == 13
    read_and_acknowledge(page.locator("#banner li").first)
    expect(page.locator("#banner li")).to_have_count(12)


@pytest.mark.parametrize("earlier", [[], ["battery low"]])
def test_a_button_that_has_only_just_appeared_takes_no_click(rig, page, earlier):
    post, sensor = rig.enrol().start(1, "[post]"), rig.start(2)
    log_in(page, rig)
    for text in earlier:
        alert_from(sensor, text)
    expect(page.locator("#banner li")).to_have_count(len(earlier))
    page.locator("#banner-rows").evaluate(PRESS_WHAT_APPEARS)
    alert_from(sensor, "FIRE")
    page.wait_for_function("() => window.pressed")
    time.sleep(1)
    assert "FIRE" in unacknowledged(post)


def test_a_fire_shows_and_sounds_while_a_question_is_open_and_is_not_part_of_its_answer(rig, page):
    post, sensor = rig.enrol().start(1, "[post]"), rig.start(2)
    page.add_init_script("OscillatorNode.prototype.start = OscillatorNode.prototype.stop = () => window.tones++")
    for text in "battery low", "door open":
        alert_from(sensor, text)
    log_in(page, rig)
    page.evaluate("window.leavesQuestionsOpen = true")
    press_when_live(page.get_by_text("Acknowledge all"))
    expect(page.locator("#question")).to_be_visible()
    alert_from(sensor, "FIRE")
    expect(page.locator("#banner li", has_text="FIRE")).to_be_in_viewport(ratio=1)
    banner = page.locator("#banner").bounding_box()
    assert banner["y"] + banner["height"] <= page.locator("#question").bounding_box()["y"]
    page.evaluate("window.tones = 0")
    page.wait_for_function("() => tones > 0")
    page.click("#question-yes")
    expect(page.locator("#banner li")).to_have_count(1)
    assert unacknowledged(post) == ["FIRE"]


def test_an_alert_that_is_taller_than_the_banner_is_acknowledged_once_it_has_been_scrolled_through(rig, page):
    rig.enrol().start(1, "[post]")
    alert_from(rig.start(2), "smoke\n" * 30 + "FIRE")
    log_in(page, rig)
    expect(page.locator("#banner li")).to_have_count(1)
    for top in range(0, page.locator("#banner-rows").evaluate("(list) => list.scrollHeight"), 150):
        page.locator("#banner-rows").evaluate(f"(list) => list.scrollTop = {top}")
        page.wait_for_timeout(1100)
    press_when_live(page.locator("#banner li").get_by_text("Acknowledge"))
    expect(page.locator("#banner")).to_be_hidden()


def test_an_alert_in_latin_1_and_a_reading_that_a_rule_cannot_read_are_shown(rig, page):
    post, sensor = rig.enrol().start(1, "[post]"), rig.start(2)
    post.call("PUT", "/v1/post/rules/temp_c%3E60")
    sensor.send(Outgoing(1, "FIRE 140°C at creek".encode("latin-1"), "alert"))
    sensor.send(Outgoing(1, "temp_c=95C"))
    log_in(page, rig)
    expect(page.locator("#banner li .body")).to_have_text("FIRE 140°C at creek")
    expect(page.locator("#unjudged")).to_contain_text("temp_c > 60 could not judge 1 reading. The last is from node 2")
