"""The console's numbers and colours are true."""

import pytest
from playwright.sync_api import expect
from rig import eventually
from test_console import log_in, send
from test_groups import inbox

from embermesh import Outgoing, Refused


def test_a_long_number_is_shown_whole_and_colours_the_map_after_a_restart(rig, page):
    post, sensor = rig.enrol().start(1, "[post]"), rig.start(2)
    sensor.send_batch([Outgoing(1, "pulses=123456789"), Outgoing(1, "battery=70")])
    eventually(lambda: post.history(2, "battery"))
    rig.kill(1)
    rig.restart(1)
    log_in(page, rig)
    page.select_option("#colour-by", "pulses")
    expect(page.locator("#field-legend")).to_contain_text("123456789 1")


def test_a_charts_axis_has_room_for_long_numbers(rig, page):
    page.add_init_script("""{
      const pens = CanvasRenderingContext2D.prototype, write = pens.fillText;
      window.leftEdges = [];
      pens.fillText = function (text, x, y) {
        if (/^10132/.test(text)) leftEdges.push(x - this.measureText(text).width);
        write.call(this, text, x, y);
      };
    }""")
    post = rig.enrol().start(1, "[post]")
    rig.start(2).send_batch([Outgoing(1, "pa=101325.2"), Outgoing(1, "pa=101325.8")])
    eventually(lambda: len(post.history(2, "pa")) == 2)
    log_in(page, rig)
    page.fill("#find", "2")
    page.keyboard.press("Enter")
    assert min(eventually(lambda: page.evaluate("leftEdges"))) >= 0


def test_a_member_whose_task_failed_is_listed_and_not_shown_as_done(rig, page):
    post = rig.enrol().start(1, "[post]")
    post.set_group("all", [2])
    post.send_order("all", "land", lifetime_s=3600)

    def as_failed(route):
        order = route.fetch().json()
        members = [member | {"state": "failed", "why": None} for member in order["members"]]
        route.fulfill(json=order | {"members": members, "counts": {"failed": 1}})

    page.route("**/v1/post/orders/*", as_failed)
    log_in(page, rig)
    page.locator("#orders").get_by_text("Map").click()
    expect(page.locator("#missing li")).to_contain_text("it has reported failure")
    expect(page.locator("#progress-legend")).to_contain_text("delivered or done 0")
    expect(page.locator("#progress-title")).to_have_text("land: 1 of 1 have it, and 1 reported failure")
    page.unroute_all(behavior="ignoreErrors")


def test_files_of_one_name_are_told_apart_and_a_cancelled_one_is_not_offered(rig, page):
    post = rig.enrol().start(1, "[post]")
    for key in "wrong", "cancelled", "corrected":
        post.send_order("2,3", key, lifetime_s=3600, key=key, file="v2.bin")
    post.cancel_order("cancelled")
    post.send_order("2,3", "install", lifetime_s=3600, after="corrected")
    log_in(page, rig)
    expect(page.locator("#after option[value=corrected]")).to_contain_text("v2.bin (3 of 3, sent")
    expect(page.locator("#after option[value=cancelled]")).to_have_count(0)
    expect(page.locator("#orders")).to_contain_text("install after v2.bin (3 of 3")


def test_a_task_whose_file_was_cancelled_meanwhile_is_not_called_accepted(rig, page):
    post = rig.enrol().start(1, "[post]")
    post.send_order("2,3", "image", lifetime_s=3600, key="v2", file="v2.bin")
    log_in(page, rig)
    page.select_option("#after", "v2")
    post.cancel_order("v2")
    send(page, "2, 3", "install")
    expect(page.locator("#sent")).to_contain_text("cancelled")


def test_held_tasks_are_counted_and_a_cancelled_one_does_not_blame_its_file(rig, page):
    post = rig.enrol().start(1, "[post]")
    post.send_order("2,3", "image", lifetime_s=3600, key="v2", file="v2.bin")
    post.send_order("2,3", "install", lifetime_s=3600, key="install", after="v2")
    post.call("POST", "/v1/post/orders/install/cancel", node=3)
    device = rig.start(3)
    eventually(lambda: not inbox(device) and post.order("install").members[3] == "expired")
    log_in(page, rig)
    expect(page.locator("#orders tr", has_text="install")).to_contain_text("1 held")
    page.locator("#orders tr", has_text="install").get_by_text("Map").click()
    expect(page.locator("#missing li", has_text="expired")).to_contain_text("; it was cancelled")


def test_a_group_cannot_take_a_name_that_means_other_nodes(rig, page):
    post = rig.enrol().start(1, "[post]")
    for name in "7-9", "2, 3", "role:drone", " Area :north", "role:sensor & 2-9":
        with pytest.raises(Refused, match="mistaken"):
            post.set_group(name, [2])
    for name in "sector 7-9", "2027-01-09", "crew: north", "7 & spare":
        post.set_group(name, [2])
    log_in(page, rig)
    for field, words in ("#find", "2, 3"), ("#group-name", "7-9"):
        page.fill(field, words)
        page.keyboard.press("Enter")
    expect(page.locator("#group-problem")).to_contain_text("mistaken")


def test_a_trucks_console_says_that_its_rules_and_charts_are_its_own(rig, page):
    rig.enrol("1,truck,,\n2,sensor,38.5,-122.5\n3,post,38.5,-122.7\n").start(1, "[post]")
    log_in(page, rig, "truck 1")
    expect(page.locator("#rules-card h2")).to_have_text("Rules that raise alerts on this truck only")
    page.fill("#find", "2")
    page.keyboard.press("Enter")
    expect(page.locator("#history-partial")).to_be_visible()
