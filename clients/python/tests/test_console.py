"""The web console, in Chromium."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright
from rig import PATIENCE_S, eventually

from embermesh import Outgoing, Result

MARKUP = '<img src=x onerror="document.title=1"><b>bold</b> &amp;'
QUIET = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]

expect.set_options(timeout=PATIENCE_S * 1000)


@pytest.fixture
def page():
    chromium = shutil.which("chromium")
    assert chromium, "install chromium"
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium, args=QUIET).new_page()
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("dialog", lambda dialog: dialog.accept())
        yield page
        assert errors == []


def log_in(page, rig):
    page.goto(f"http://127.0.0.1:{rig.console_port}/console#token={rig.token}")
    expect(page.locator("#name")).to_have_text("post 1")


def send(page, to, text):
    page.fill("#to", to)
    page.fill("#text", text)
    page.click("#send")


def state_of(page, text, table="#tasks"):
    return page.locator(f"{table} tr", has_text=text).locator(".pill")


def test_nothing_shows_without_the_token(rig, page):
    rig.enrol().start(1, "[post]")
    root = f"http://127.0.0.1:{rig.console_port}"
    for path in ("/console/overview?history_s=1", "/v1/post/tasks", "/v1/post/nodes.geojson", "/v1/post/groups"):
        assert page.request.get(root + path).status == 401
    page.goto(root)
    page.fill("#token", "wrong")
    page.keyboard.press("Enter")
    expect(page.locator("#login-problem")).to_contain_text("not this post's token")
    expect(page.locator("#console")).to_be_hidden()
    page.fill("#token", rig.token)
    page.keyboard.press("Enter")
    expect(page.locator("#name")).to_have_text("post 1")
    page.click("#logout")
    expect(page.locator("#login")).to_be_visible()


def test_a_task_is_sent_cancelled_and_followed_to_its_result_and_all_text_stays_text(rig, page):
    post = rig.enrol().start(1, "[post]")
    log_in(page, rig)
    assert rig.token not in page.url
    send(page, "99", "mistyped")
    expect(page.locator("#sent")).to_contain_text("no node")
    send(page, "3", "photograph")
    expect(state_of(page, "photograph")).to_have_text("accepted")
    page.locator("#tasks tr", has_text="photograph").get_by_text("Cancel").click()
    expect(state_of(page, "photograph")).to_have_text("overdue")
    send(page, "3", MARKUP)
    expect(state_of(page, "onerror")).to_have_text("accepted")

    drone = rig.start(3)
    drone.send_batch([Outgoing(1, MARKUP), Outgoing(1, MARKUP, "alert")])
    task = eventually(lambda: [entry for entry in drone.read_inbox(None).items if getattr(entry, "body", None)])[0]
    assert task.body.decode() == MARKUP
    drone.read_inbox(task.next, most=0)
    expect(state_of(page, "onerror")).to_have_text("delivered")
    expect(state_of(page, "photograph")).to_have_text("expired")
    drone.finish(task.id, Result(False, MARKUP))
    eventually(lambda: any(report.result for report in post.read_reports(None).items))
    eventually(lambda: len(post.read_inbox(None).items) == 2)
    expect(state_of(page, "onerror")).to_have_text("failed")
    page.locator("#alerts button").click()
    expect(page.get_by_text(MARKUP, exact=True)).to_have_count(4)
    assert page.locator("img, .body b").count() == 0 and page.title() == "post 1"


def test_a_task_that_another_node_holds_is_handed_on_and_stays_so_through_a_restart(rig, page):
    post = rig.enrol().start(1, "[post]\nhide_controls = true")
    rig.start(3)
    post.send(Outgoing(2, "raise sample rate", "task"))
    log_in(page, rig)
    expect(state_of(page, "raise")).to_have_text("handed on")
    assert page.locator("#send:visible, #tasks button:not(.link):visible").count() == 0
    for state, count in ("handed_on", 1), ("accepted", 0):
        assert len(post.call("GET", "/v1/post/tasks", state=state)["tasks"]) == count
    rig.kill(3)
    rig.nodes[1].terminate()
    rig.nodes[1].wait()
    assert rig.restart(1).call("GET", "/v1/post/tasks")["counts"] == {"handed_on": 1}


def test_an_area_of_the_whole_fleet_becomes_a_group_and_gets_one_order(rig, page):
    sensors = "".join(f"{n},sensor,{38.4 + n // 65 / 250},{-122.8 + n % 65 / 200}\n" for n in range(2, 4163))
    post = rig.enrol("1,post,38.5,-122.7\n" + sensors).start(1, "[post]")
    log_in(page, rig)
    expect(page.locator("#legend")).to_contain_text("never 4,161")
    box = page.locator("#map").bounding_box()
    page.click("#lasso")
    page.mouse.move(box["x"] + 5, box["y"] + 5)
    page.mouse.down()
    page.mouse.move(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
    page.mouse.up()
    page.fill("#group-name", "north-west <1>")
    page.keyboard.press("Enter")
    expect(page.locator("#to")).to_have_value("north-west <1>")
    members = post.call("GET", "/v1/post/groups/north-west%20%3C1%3E")["members"]
    assert 900 < len(members) < 1200 and all(node // 65 >= 31 and node % 65 <= 33 for node in members)

    send(page, "north-west <1>", "raise sample rate")
    expect(page.locator("#orders")).to_contain_text(f"{len(members):,} accepted")
    page.locator("#orders").get_by_text("Cancel").click()
    expect(page.locator("#orders")).to_contain_text(f"{len(members):,} overdue")


def test_an_old_view_says_so_and_an_unanswered_task_is_sent_once(rig, page):
    post = rig.enrol().start(1, "[post]")
    log_in(page, rig)
    page.route("**/v1/messages", lambda route: route.fetch() and route.abort(), times=1)
    send(page, "3", "land")
    expect(page.locator("#sent")).to_contain_text("may have been accepted")
    page.click("#send")
    expect(page.locator("#sent")).to_have_text("Accepted for node 3.")
    assert post.status()["counters"]["accepted"] == 1
    rig.kill(1)
    expect(page.locator("#pulse")).to_contain_text("no answer from the post")
    rig.restart(1)
    expect(page.locator("#pulse")).to_have_text("live")
