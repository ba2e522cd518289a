"""At any size and zoom, and by any way of input, an alert is acknowledged only once its words have been on the screen."""

import itertools
import random

import pytest
from playwright.sync_api import expect
from rig import eventually
from test_console import alert_from, log_in
from test_console_truth import unacknowledged

SIZES = [(1280, 800), (768, 1024), (390, 700), (740, 360)]
ZOOMS = [1, 2, 4]
INPUTS = ["mouse", "touch", "keys"]
ROW = "#banner li"
BUTTON = f"{ROW} [data-action=acknowledge]"
# 1.1 s, which is longer than the page lets a button or a word settle. It waits among the page's own timers, so that on a
# loaded machine the page still gets a look before those 0.7 s and one after them.
PAUSE = """async () => {
  await new Promise(requestAnimationFrame);
  for (const ms of [200, 700, 200]) await new Promise((resolve) => setTimeout(resolve, ms));
}"""

# Notes at every frame whether the word is on the screen. It shares nothing with the page's own reckoning.
WITNESS = """() => {
  const look = () => {
    const text = document.querySelector("#banner li .body")?.firstChild, at = text?.data.indexOf("FIRE");
    if (at >= 0) {
      const range = new Range();
      range.setStart(text, at), range.setEnd(text, at + 1);
      const word = range.getBoundingClientRect(), list = document.getElementById("banner-rows").getBoundingClientRect();
      const [x, y] = [word.x + word.width / 2, word.y + word.height / 2], eye = visualViewport;
      const isUnderTheLens = x > eye.offsetLeft && x < eye.offsetLeft + eye.width && y > eye.offsetTop && y < eye.offsetTop + eye.height;
      window.sawFire ||= isUnderTheLens && y > list.top && y < list.bottom;
    }
    requestAnimationFrame(look);
  };
  look();
}"""
LENS = (
    "() => { const { offsetLeft: x, offsetTop: y, width, height } = visualViewport; return { x, y, width, height }; }"
)
AIM = """(it) => {
  const { x, y, width, height } = it.getBoundingClientRect();
  return [x + width / 2 - visualViewport.offsetLeft, y + height / 2 - visualViewport.offsetTop];
}"""


class Operator:
    def __init__(self, page, zoom):
        self.page, self.zoom, self.chromium = page, zoom, page.context.new_cdp_session(page)

    def pinch(self):
        self.chromium.send("Emulation.setPageScaleFactor", {"pageScaleFactor": self.zoom})
        self.page.wait_for_function(f"() => visualViewport.scale === {self.zoom}")

    def pan_to(self, x, y):
        """Moves the lens's corner as near to this point of the window as it goes."""
        self.page.evaluate(
            """([left, top]) => {
              const mark = document.body.appendChild(document.createElement("i"));
              Object.assign(mark.style, { position: "absolute", left: `${left}px`, top: `${top}px`, width: "1px", height: "1px" });
              document.documentElement.style.scrollPadding = 0;
              mark.scrollIntoView({ block: "start", inline: "start" });
              document.documentElement.style.scrollPadding = "";
              mark.remove();
            }""",
            [x, y],
        )

    def press(self, how):
        """Goes straight to the button, and presses it."""
        page, button = self.page, self.page.locator(BUTTON)
        if how == "keys":
            page.locator(f"{ROW} .link").evaluate("(it) => it.focus({ preventScroll: true })")
            page.keyboard.press("Tab")
        page.locator("#banner-rows").evaluate("(list) => list.scrollTop = list.scrollHeight")
        x, y = button.evaluate("(it) => { const box = it.getBoundingClientRect(); return [box.x, box.y]; }")
        self.pan_to(x, max(0, y - 10))
        page.evaluate(PAUSE)
        if how == "keys":
            page.keyboard.press("Enter")
        else:
            (page.mouse.click if how == "mouse" else page.touchscreen.tap)(*button.evaluate(AIM))

    def read(self):
        """Brings each part of the words under the lens, and rests there."""
        rows, lens = self.page.locator("#banner-rows"), self.page.evaluate(LENS)
        box = "(it) => it.getBoundingClientRect().toJSON()"
        frame, words = rows.evaluate(box), self.page.locator(f"{ROW} .body").evaluate(box)
        tops = range(
            0,
            int(rows.evaluate("(it) => it.scrollHeight - it.clientHeight") + frame["height"] - 25),
            int(frame["height"]) - 25,
        )
        xs = range(int(words["left"]) - 2, int(words["right"]), int(lens["width"]) - 20)
        ys = range(int(frame["top"]), int(frame["bottom"]) - 20, int(lens["height"]) - 25)
        for top, y, x in itertools.product(tops, ys, xs):
            rows.evaluate(f"(list) => list.scrollTop = {top}")
            self.pan_to(x, y)
            self.page.evaluate(PAUSE)


def draw(seed, zoom):
    """An alert with its one important word where a glance at its beginning and its end would miss it, if there is such a place."""
    dice = random.Random(seed)
    lines = ["ok"] * dice.choice([30, 60] if zoom == 1 else [1, 3, 30] if zoom == 2 else [1, 3])
    lines[len(lines) // 2] = "FIRE"
    return "\n".join(lines)


@pytest.mark.parametrize(("seed", "case"), list(enumerate(itertools.product(SIZES, ZOOMS))))
def test_an_alert_is_acknowledged_once_it_has_been_read_and_never_before(rig, page, seed, case):
    (width, height), zoom = case
    post, sensor, text = rig.enrol().start(1, "[post]"), rig.start(2), draw(seed, zoom)
    page.set_viewport_size({"width": width, "height": height})
    log_in(page, rig)
    operator = Operator(page, zoom)
    operator.pinch()
    operator.pan_to(width, 0)
    page.evaluate(WITNESS)
    alert_from(sensor, text)
    expect(page.locator(ROW)).to_have_count(1)
    page.evaluate(PAUSE)
    for how in INPUTS:
        operator.press(how)
        page.wait_for_timeout(300)
        if not unacknowledged(post):
            assert page.evaluate("window.sawFire"), f"acknowledged unseen by {how}"
            return

    operator.read()
    operator.press(INPUTS[(seed + seed // len(ZOOMS)) % len(INPUTS)])
    eventually(lambda: not unacknowledged(post))
    assert page.evaluate("window.sawFire")
