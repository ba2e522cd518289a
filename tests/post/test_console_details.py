"""What the console says of values and orders, and what stays within reach on it."""

from playwright.sync_api import Locator, Page, expect
from rig import Rig, eventually
from test_console import log_in
from test_history import MEMBERS, read, remembered
from test_season import ask

from embermesh import Outgoing

PHONE = 390
IS_ON_TOP = """(it) => {
  const { x, y, width, height } = it.getBoundingClientRect();
  return document.elementFromPoint(x + width / 2, y + height - 3) === it;
}"""


def width_of(part: Locator) -> float:
    box = part.bounding_box()
    assert box
    return box["width"]


def test_values_are_shown_with_their_ages_whatever_the_form_of_the_reading(rig: Rig, page: Page) -> None:
    post = rig.enrol(MEMBERS).start(1, "[post]")
    rig.start(2).send(Outgoing(1, b"\xa1\x66temp_c\x18\x47", age_s=1200))
    read(rig.start(3), 20)
    eventually(lambda: remembered(post) and remembered(post, 3))
    log_in(page, rig)
    page.select_option("#colour-by", "temp_c")
    expect(page.locator("#highest li").first).to_contain_text("Ford (2) temp_c 71, 2")
    expect(page.locator("#highest li").first).to_contain_text("min ago")
    page.locator("#highest button").first.click()
    expect(page.locator("#node")).to_contain_text("the latest numbers are temp_c 71")
    page.locator("#history canvas").hover()
    expect(page.locator("#history-point")).to_contain_text("temp_c was 71, 2")


def test_old_orders_are_listed_with_their_lone_members_and_a_file_warns_of_its_task(rig: Rig, page: Page) -> None:
    post = rig.enrol(MEMBERS).start(1, "[post]")
    assert ask(rig, "group", "set", "south", "3-9")["members"] == 2
    for key in range(21):
        post.call("POST", "/v1/post/orders", {"members": [2], "key": f"k{key}", "lifetime_s": 600, "text": "wake"})
    ask(rig, "retire", "2")
    (rig.folder / "firmware").write_bytes(bytes(100))
    ask(rig, "group", "send", "south", "--file=firmware", "--key=file")
    ask(rig, "group", "send", "south", "install", "--after=file", "--key=task")
    page.set_viewport_size({"width": PHONE, "height": 800})
    log_in(page, rig)
    expect(page.locator("#orders tr")).to_have_count(20)
    page.click("#older-orders")
    expect(page.locator("#orders tr")).to_have_count(23)
    expect(page.locator("#orders tr").last).to_contain_text("Ford (2)")

    cancel = page.locator("#orders [data-action=cancelOrder][data-subject=file]")
    assert cancel.evaluate("(it) => it.getBoundingClientRect().right") <= PHONE
    page.evaluate("window.leavesQuestionsOpen = true")
    cancel.click()
    expect(page.locator("#question-words")).to_contain_text("also cancels what waits for it: install")
    rig.kill(1)
    expect(page.locator("#pulse")).to_contain_text("no answer")
    assert page.locator("#question-yes").evaluate(IS_ON_TOP)


def test_an_alert_has_a_phones_width_and_its_repeat_leaves_the_keyboard_alone(rig: Rig, page: Page) -> None:
    rig.enrol(MEMBERS).start(1, "[post]")
    (sensor := rig.start(2)).send(Outgoing(1, "flames", "alert"))
    page.set_viewport_size({"width": PHONE, "height": 800})
    log_in(page, rig)
    (button := page.locator("#banner-rows [data-action=acknowledge]")).focus()
    assert width_of(page.locator("#banner-rows li > div")) > 0.8 * PHONE
    sensor.send(Outgoing(1, "flames", "alert"))
    expect(page.locator("#banner-rows")).to_contain_text("2 times")
    expect(button).to_be_focused()


def test_a_file_that_is_a_byte_too_large_is_told_the_limit(rig: Rig, page: Page) -> None:
    rig.enrol(MEMBERS).start(1, "[post]")
    (file := rig.folder / "large").write_bytes(bytes((16 << 20) + 1))
    log_in(page, rig)
    page.fill("#to", "2")
    page.set_input_files("#file", file)
    page.click("#send")
    expect(page.locator("#sent")).to_contain_text("16,777,216 bytes, and this one has 16,777,217")
