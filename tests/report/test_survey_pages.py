"""A survey's page, and the report of its run, say what a planner must know."""

import subprocess

from playwright.sync_api import expect
from rig import BINARY

# Sensor 3 is tens of kilometres from the post.
SITES = "longitude,latitude,node,role\n-122.9001,38.1,1,post\n-122.9051,38.1,2,sensor\n-122.6,38.35,3,sensor"
SURVEY = (
    "survey sites.csv --terrain N38W123.hgt --radio lora-sf7-500 --region US915 --most-masts 0 --flight-km 1 --out ."
)


def run(folder, line):
    """A plan that leaves a sensor out may end with a status of failure."""
    (folder / "N38W123.hgt").write_bytes((200).to_bytes(2, "big") * 1201 * 1201)
    (folder / "sites.csv").write_text(SITES)
    subprocess.run([BINARY, *line.split()], check=False, cwd=folder)


def test_only_unreached_sensors_are_red_and_they_are_named(page, tmp_path):
    run(tmp_path, SURVEY)
    page.goto((tmp_path / "survey.html").as_uri())
    red, green, _ = page.locator("svg circle").evaluate("(it) => getComputedStyle(it).fill.match(/\\d+/g).map(Number)")
    assert green > 0.8 * red
    expect(page.locator("#unreached")).to_have_text("sensor 3")


def test_a_battery_is_given_with_its_board_and_its_dark_days(page, tmp_path):
    run(tmp_path, SURVEY)
    run(tmp_path, "sim scenario.toml --out record")
    page.goto((tmp_path / "record" / "report.html").as_uri())
    for words in "130 mA awake", "5 dark days":
        expect(page.locator("#power")).to_contain_text(words)
