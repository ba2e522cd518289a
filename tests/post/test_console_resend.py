"""A task that is sent again from the console goes once, and the page names whom it goes to."""

import shutil
import time

import pytest
from playwright.sync_api import expect
from rig import PATIENCE_S, eventually
from test_console import log_in, send
from test_console_truth import lose_next_reply

from embermesh import Outgoing

FLEET = "1,post,,\n" + "".join(f"{node},sensor,,\n" for node in range(2, 8))


def send_unanswered(page, to, text):
    lose_next_reply(page, "/v1/messages" if to.isdigit() else "/v1/post/orders")
    send(page, to, text)
    expect(page.locator("#sent")).to_contain_text("No answer")


def tasked(post):
    return sorted(task["to"] for task in post.call("GET", "/v1/post/tasks")["tasks"])


@pytest.mark.parametrize(("to", "to_again", "nodes"), [("2", "sensor 2", [2]), ("2, 3", "3 2", [2, 3])])
@pytest.mark.parametrize("again", ["open gate\n", " open\ngate", "open\u00a0gate\u200b"])
def test_a_change_that_nobody_sees_makes_no_second_task(rig, page, to, to_again, nodes, again):
    post = rig.enrol(FLEET).start(1, "[post]")
    log_in(page, rig)
    send_unanswered(page, to, "open gate")
    send(page, to_again, again)
    expect(page.locator("#sent")).to_contain_text("repeats an earlier try")
    assert tasked(post) == nodes


@pytest.mark.parametrize(("to", "text"), [("2, 3", "op\nen gate"), ("2, 3", "Open gate."), ("pair", "open gate")])
def test_a_task_that_is_nearly_an_unanswered_one_goes_only_at_the_second_asking(rig, page, to, text):
    post = rig.enrol(FLEET).start(1, "[post]")
    post.set_group("pair", [2, 3])
    log_in(page, rig)
    send_unanswered(page, "2, 3", "open gate")
    send(page, to, text)
    expect(page.locator("#sent")).to_contain_text("Not sent. This differs a little from “open gate” to 2, 3")
    assert tasked(post) == [2, 3]
    page.click("#send")
    expect(page.locator("#sent")).to_contain_text("Accepted")
    assert tasked(post) == [2, 2, 3, 3]


def test_a_resend_names_the_members_that_the_order_has_and_not_those_that_the_group_has_now(rig, page):
    post = rig.enrol(FLEET).start(1, "[post]")
    post.set_group("north", [2, 3, 4])
    log_in(page, rig)
    send_unanswered(page, "north", "drop")
    post.set_group("north", [3, 4, 5, 6, 7])
    expect(page.locator("#group-list")).to_contain_text("5 members")
    expect(page.locator("#send")).to_have_text("Send again to north")
    page.click("#send")
    for words in "only once to north, 3 members.", "added to the group since: 5, 6, 7.", "out of the group since: 2.":
        expect(page.locator("#sent")).to_contain_text(words)
    assert tasked(post) == [2, 3, 4]


@pytest.mark.parametrize(("to", "nodes"), [("2", [2]), ("2, 3", [2, 3])])
def test_a_resend_is_safe_after_another_tab_has_sent_the_same(rig, page, to, nodes):
    post = rig.enrol(FLEET).start(1, "[post]")
    with page.expect_popup() as opened:
        page.evaluate("void open()")
    for tab in opened.value, page:
        tab.set_default_timeout(PATIENCE_S * 1000)
        log_in(tab, rig)
    send_unanswered(page, to, "drop")
    eventually(lambda: opened.value.evaluate("localStorage.length"))
    send(opened.value, to, "drop")
    expect(opened.value.locator("#sent")).to_contain_text("repeats an earlier try")
    eventually(lambda: not page.evaluate("localStorage.length"))
    page.click("#send")
    expect(page.locator("#sent")).to_contain_text("repeats an earlier try")
    assert tasked(post) == nodes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tab that was away misses the new booking")
def test_a_resend_is_safe_after_another_tab_has_booked_it_anew_while_this_one_was_away(rig, page):
    post = rig.enrol(FLEET).start(1, "[post]")
    with page.expect_popup() as opened:
        page.evaluate("void open()")
    other = opened.value
    for tab in other, page:
        tab.set_default_timeout(PATIENCE_S * 1000)
        log_in(tab, rig)
    page.route("**/v1/messages", lambda route: route.abort(), times=1)
    send(page, "2", "drop")
    page.locator("#sent", has_text="No answer").wait_for()
    page.goto("about:blank")
    other.wait_for_function("() => localStorage.length")
    # The newer task makes the first try's booking lapse.
    post.send(Outgoing(2, "newer", "task"))
    send(other, "2", "drop")
    other.locator("#sent.good").wait_for()
    log_in(page, rig)
    send(page, "2", "drop")
    page.locator("#sent", has_text="sensor 2").wait_for()
    assert tasked(post) == [2, 2]


def test_the_page_stops_saying_no_answer_once_the_post_is_back(rig, page):
    post = rig.enrol(FLEET).start(1, "[post]")
    log_in(page, rig)
    send_unanswered(page, "2", "drop")
    rig.kill(1)
    expect(page.locator("#pulse")).to_contain_text("no answer")
    rig.restart(1)
    expect(page.locator("#sent")).to_contain_text("The post is back")
    page.click("#send")
    expect(page.locator("#sent")).to_contain_text("repeats an earlier try")
    assert tasked(post) == [2]


def press_twice(page, how):
    """The second press comes after the answer to the first, as it does with a post that is quick."""
    if how == "held key":
        page.focus("#to")
    box = page.locator("#send").bounding_box()
    middle = (box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
    page.mouse.move(*middle)
    for number in 1, 2:
        if how == "held key":
            page.keyboard.down("Enter")
        elif how == "double tap":
            page.touchscreen.tap(*middle)
        else:
            page.mouse.down(click_count=number)
            page.mouse.up(click_count=number)
        if number == 1:
            page.wait_for_function("() => document.getElementById('sent').className === 'bad'")
        if how != "double tap":
            expect(page.locator("#send")).to_be_enabled()
    page.keyboard.up("Enter")


@pytest.mark.parametrize("how", ["double click", "double tap", "held key"])
@pytest.mark.parametrize("warning", ["differs a little", "Nothing new was sent"])
def test_the_second_half_of_a_double_press_does_not_answer_a_warning(rig, page, how, warning):
    post = rig.enrol(FLEET).start(1, "[post]")
    page.clock.install()
    log_in(page, rig)
    send_unanswered(page, "2", "open gate")
    expect(page.locator("#send")).to_be_enabled()
    if warning == "differs a little":
        page.fill("#text", "Open gate.")
    else:
        post.cancel(post.call("GET", "/v1/post/tasks")["tasks"][0]["id"])
    page.locator("#send").scroll_into_view_if_needed()
    if how == "double tap":
        # However slow this machine is, the page is to find the taps close together.
        page.clock.pause_at(page.evaluate("Date.now()") / 1000 + 1)
    press_twice(page, how)
    time.sleep(1)
    expect(page.locator("#sent")).to_contain_text(warning)
    assert tasked(post) == [2]


def test_an_order_whose_first_try_never_reached_the_node_is_no_repeat(rig, page):
    post = rig.enrol(FLEET).start(1, "[post]")
    log_in(page, rig)
    page.route("**/v1/post/orders", lambda route: (rig.kill(1), route.abort()), times=1)
    send(page, "2, 3", "open gate")
    expect(page.locator("#sent")).to_contain_text("may have been accepted")
    rig.restart(1)
    assert tasked(post) == []
    page.click("#send")
    expect(page.locator("#sent.good")).to_have_text(
        "Accepted. It goes only once to 2 nodes, even if an earlier try got through."
    )
    assert tasked(post) == [2, 3]


def test_an_order_that_the_node_took_is_a_repeat_though_the_folder_has_forgotten_it(rig, page):
    rig.enrol(FLEET).start(1, "[post]")
    rig.kill(1)
    shutil.copytree(rig.home(1) / "post", rig.folder / "old")
    post = rig.restart(1)
    log_in(page, rig)
    send_unanswered(page, "2, 3", "open gate")
    rig.kill(1)
    shutil.rmtree(rig.home(1) / "post")
    shutil.copytree(rig.folder / "old", rig.home(1) / "post")
    rig.restart(1)
    page.click("#send")
    expect(page.locator("#sent")).to_contain_text("repeats an earlier try")
    assert tasked(post) == [2, 3]
