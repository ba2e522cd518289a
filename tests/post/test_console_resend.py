"""A task that is sent again from the console goes once, and the page names whom it goes to."""

import pytest
from playwright.sync_api import expect
from test_console import log_in, send
from test_console_truth import lose_next_reply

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
