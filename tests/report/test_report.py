"""A run's report in Chromium, as a planner with a tablet uses it."""

import subprocess

from playwright.sync_api import expect
from rig import BINARY

# The middle of the map is sensor 2. Sensor 3 is jammed until 40 s.
PLAN = """
duration_s = 90
radios.field = { rate_bps = 1000000, delay_ms = 5, mtu = 1200, range_m = 120 }
areas."<b>east</b>" = { centre = [200, 0], radius_m = 30 }
nodes = [{ role = "post", at = [0, 0] }, { role = "sensor", at = [100, 0] }, { role = "sensor", at = [200, 0] }]
jammers = [{ centre = [200, 0], radius_m = 30, when = { until_s = 40 } }]
traffic = [{ kind = "reading", from = "sensor", to = "post", bytes = 300, lifetime_s = 600, at_s = 10 }]
targets = [{ kind = "reading", percent = 99, within_s = 20 }]
"""


def test_a_planner_finds_by_touch_why_a_target_was_missed(page, tmp_path):
    (tmp_path / "plan.toml").write_text(PLAN)
    command = [BINARY, "sim", "plan.toml", "--out", "."]
    run = subprocess.run(command, check=False, cwd=tmp_path, capture_output=True, text=True)
    assert run.returncode == 1 and "1 of 1 targets MISSED" in run.stdout and "Every promise was kept" in run.stdout

    page.set_viewport_size({"width": 820, "height": 1180})
    page.goto((tmp_path / "report.html").as_uri())
    expect(page.locator("#targets")).to_contain_text("50% were in time")
    expect(page.locator("tr", has_text="<b>east</b>")).to_contain_text("1 of 1")
    expect(page.locator("[aria-pressed=true]")).to_have_text("Readings")
    assert page.evaluate("document.documentElement.scrollWidth") <= 820
    assert all(button.bounding_box()["height"] >= 44 for button in page.locator("button:visible").all())

    box, tip = page.locator("#map").bounding_box(), page.locator("#tip")
    x, y = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
    page.touchscreen.tap(x + 15, y + 10)
    expect(tip).to_contain_text("sensor 2\n1 of 1 delivered")
    page.touchscreen.tap(x, y + 100)
    expect(tip).to_be_hidden()

    screen = page.context.new_cdp_session(page)

    def gesture(*moments):
        for kind, fingers in zip(["touchStart"] + ["touchMove"] * len(moments), moments, strict=False):
            points = [{"x": x + right, "y": y + down} for right, down in fingers]
            screen.send("Input.dispatchTouchEvent", {"type": kind, "touchPoints": points})
        screen.send("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})

    # Only a map that is zoomed in follows a finger downwards. A pinch to twice the size keeps the middle in place.
    gesture(*[[(-apart, 0), (apart, 0)] for apart in range(60, 121, 20)])
    gesture(*[[(0, down)] for down in range(0, 151, 30)])
    page.touchscreen.tap(x, y + 150)
    expect(tip).to_contain_text("sensor 2")

    page.locator("a.delay", has_text="No path.").first.tap()
    expect(page.locator("#moment")).to_contain_text("10.0 s")
    expect(tip).to_contain_text("sensor 3")
    expect(tip).to_be_in_viewport()


def test_a_chosen_sensor_stays_chosen_and_in_view_and_back_restores_the_view(page, tmp_path):
    (tmp_path / "plan.toml").write_text(PLAN)
    subprocess.run([BINARY, "sim", "plan.toml", "--out", "."], check=False, cwd=tmp_path, capture_output=True)
    page.goto((tmp_path / "report.html").as_uri())
    expect(page.locator("[aria-pressed=true]")).to_have_text("Readings")
    page.locator("a.delay", has_text="No path.").first.click()
    page.locator("#map").hover(position={"x": 200, "y": 100})
    expect(page.locator("#tip")).to_contain_text("sensor 3")
    page.click("#zoom-in")
    page.locator("#map").click()
    expect(page.locator("#tip")).to_contain_text("sensor 3")
    page.go_back()
    expect(page.locator("[aria-pressed=true]")).to_have_text("Readings")
