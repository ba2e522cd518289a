"""The figures at the top of the console count what their labels say."""

from playwright.sync_api import expect
from rig import eventually
from test_console import log_in
from test_held_tasks import send_file, send_task
from test_sharing import MEMBERS, start_beside

from embermesh import Outgoing


def headline(page, label):
    return page.locator("#headlines .card", has_text=label).locator("dd")


def test_owed_leaves_out_control_messages(rig, page):
    post = rig.enrol().start(1, "[post]")
    post.send(Outgoing(2, "wake", "task"))
    post.cancel(post.send(Outgoing(3, "land", "task")))
    eventually(lambda: any(it["class"] == "control" and it["messages"] for it in post.status()["owed"]))
    log_in(page, rig)
    page.wait_for_timeout(4000)
    assert headline(page, "owed").inner_text() == "1"


def test_overdue_counts_each_task_once_whether_or_not_it_waited_for_a_file(rig, page):
    post = rig.enrol().start(1, "[post]")
    send_file(rig)
    send_task(post)
    assert post.cancel_order("go").members == {2: "overdue", 3: "overdue"}
    post.send_order("2,3", "wake", key="plain", lifetime_s=600)
    assert post.cancel_order("plain", node=2).members[2] == "overdue"
    log_in(page, rig)
    expect(headline(page, "overdue")).to_have_text("3")


def test_a_post_is_live_only_while_it_reaches_a_neighbour_and_all_other_posts(rig, page):
    rig.enrol(MEMBERS).start(1, "[post]")
    log_in(page, rig)
    expect(page.locator("#pulse")).to_have_text("cut off: no neighbour is in touch")
    start_beside(rig, 2, [1], "[post]")
    expect(page.locator("#pulse")).to_have_text("cut off from post 3")
    start_beside(rig, 3, [2], "[post]")
    expect(page.locator("#pulse")).to_have_text("live")
