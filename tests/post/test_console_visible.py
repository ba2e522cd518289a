"""A fire is on the screen: not clipped, not scrolled away and not covered."""

import json

import pytest
from playwright.sync_api import expect
from rig import eventually
from test_console import alert_from, log_in

from embermesh import Outgoing

SIZES = [(390, 700), (740, 360), (1280, 800)]
SENSORS = range(2, 9)
FLEET = "1,post,38.5,-122.7\n" + "".join(f"{node},sensor,38.5,-122.{node},Upper Valley {node}\n" for node in SENSORS)
FIRE = "FIRE at the east gate"
LESSER = ["battery low", "door open", "solar panel dirty", "tilted", "fan stuck", "case is damp"]

# Whether a finger on each letter of the words would touch that letter's element. It shares nothing with the page's own reckoning.
IS_LEGIBLE = """(part, words) => {
  const texts = document.createTreeWalker(part, NodeFilter.SHOW_TEXT), range = new Range();
  const isOnTop = (text, at) => {
    range.setStart(text, at), range.setEnd(text, at + 1);
    const { x, y, width, height } = range.getBoundingClientRect();
    return width < 1 || [0.25, 0.75].every((down) => document.elementFromPoint(x + width / 2, y + down * height) === text.parentNode);
  };
  for (let text; (text = texts.nextNode()); ) {
    const at = text.data.indexOf(words);
    if (at >= 0 && text.parentNode.checkVisibility() && [...words].every((_, index) => isOnTop(text, at + index))) return true;
  }
  return false;
}"""


def await_legible(part, words):
    eventually(lambda: part.evaluate(IS_LEGIBLE, words))


def open_console(rig, page, size, fleet=FLEET):
    post = rig.enrol(fleet).start(1, "[post]")
    page.set_viewport_size({"width": size[0], "height": size[1]})
    log_in(page, rig)
    return post


def raise_in_order(page, alerts):
    for sensor, text in alerts:
        rows = page.locator("#banner li").count()
        alert_from(sensor, text)
        expect(page.locator("#banner li")).to_have_count(rows + 1)


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("fire_is_first", [False, True])
@pytest.mark.parametrize("lesser", [["battery low"] * 6, LESSER], ids=["alike", "unlike"])
def test_a_fire_among_lesser_alerts_is_legible(rig, page, size, fire_is_first, lesser):
    open_console(rig, page, size)
    sensors = [rig.start(node) for node in SENSORS]
    others = list(zip(sensors[1:], lesser, strict=True))
    raise_in_order(page, [(sensors[0], FIRE), *others] if fire_is_first else [*others, (sensors[1], FIRE)])
    await_legible(page.locator("#banner"), FIRE)
    page.reload()
    await_legible(page.locator("#banner"), FIRE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the page cannot tell which alert is the worst")
def test_a_fire_among_many_wordings_is_quoted_on_a_phone(rig, page):
    open_console(rig, page, SIZES[0])
    sensors = [rig.start(node) for node in SENSORS]
    lesser = [f"{words} on the {side} side" for side in ("north", "south", "east", "west") for words in LESSER]
    others = [(sensors[1 + index % 6], text) for index, text in enumerate(lesser)]
    for number, (sensor, text) in enumerate([*others[:12], (sensors[1], FIRE), *others[12:]], 1):
        alert_from(sensor, text)
        page.locator("#banner h2", has_text=f"{number} new alert").wait_for()
    page.locator("#banner-hidden", has_text="more").wait_for()
    assert page.locator("#banner").evaluate(IS_LEGIBLE, FIRE)


def test_a_fire_is_legible_behind_more_alerts_than_the_banner_has_rows(rig, page):
    open_console(rig, page, SIZES[0])
    sensors = [rig.start(node) for node in SENSORS]
    raise_in_order(page, [(sensors[0], FIRE)])
    for sensor in sensors:
        sensor.send_batch([Outgoing(1, f"battery {number}", "alert") for number in range(30)])
    expect(page.locator("#banner h2")).to_have_text("211 new alerts")
    page.reload()
    await_legible(page.locator("#banner"), FIRE)


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_new_fire_is_legible_in_a_banner_that_was_scrolled(rig, page, size, is_emptied):
    post, noisy, other = open_console(rig, page, size), rig.start(2), rig.start(3)
    rows = page.locator("#banner-rows")
    for number in range(12):
        alert_from(noisy, f"battery {number}")
    expect(rows.locator("li")).to_have_count(12)
    rows.evaluate("(list) => list.scrollTop = list.scrollHeight")
    if is_emptied:
        post.acknowledge_alerts(post.alerts()[0]["number"])
        expect(page.locator("#banner")).to_be_hidden()
    alert_from(other, FIRE + "\nwind from the west" * 20)
    await_legible(rows, FIRE)


# The middle of each dot that has been painted since the map was last cleared, and each name's box.
RECORD_MAP = """
const pens = CanvasRenderingContext2D.prototype, { scale, fillText } = pens, { arc } = Path2D.prototype;
pens.scale = function (...by) { if (this.canvas.id === "map") [window.dots, window.names] = [[], []]; scale.apply(this, by); };
Path2D.prototype.arc = function (x, y, radius, ...rest) { if (radius < 5) dots.push([x, y]); arc.call(this, x, y, radius, ...rest); };
pens.fillText = function (text, x, y) {
  if (text.startsWith("Valley")) names.push([x, y - 9, x + this.measureText(text).width, y + 2]);
  fillText.call(this, text, x, y);
};"""
LOOK_AT_MAP = """(canvas) => ({
  names,
  dots: dots.map(([x, y]) => [x, y, [...canvas.getContext("2d").getImageData(x, y, 1, 1).data.slice(0, 3)]]),
})"""


@pytest.mark.parametrize("size", [SIZES[0], SIZES[2]])
def test_no_name_is_painted_over_a_sensor(rig, page, size):
    grid = [f"{2 + n},sensor,{38.5 + 0.009 * (n // 6)},{-122.7 + 0.0115 * (n % 6)},Valley {n}\n" for n in range(36)]
    page.add_init_script(RECORD_MAP)
    open_console(rig, page, size, "1,post,38.491,-122.7\n" + "".join(grid))
    rig.start(17).send(Outgoing(1, json.dumps({"temp_c": 90})))
    page.select_option("#colour-by", "temp_c")
    expect(page.locator("#highest")).to_contain_text("temp_c 90")
    seen = page.locator("#map").evaluate(LOOK_AT_MAP)
    assert sorted(bytes(colour).hex() for *_, colour in seen["dots"]) == ["3f7fe0"] + ["46505e"] * 35
    assert seen["names"]
    for left, top, right, bottom in seen["names"]:
        assert not [(x, y) for x, y, _ in seen["dots"] if left - 4 < x < right + 4 and top - 4 < y < bottom + 4]
