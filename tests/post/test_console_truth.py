"""The console hides no alert, tasks only whom it names, and says of a task only what is so."""

import shutil
import signal

import pytest
from playwright.sync_api import expect
from rig import eventually
from test_console import alert_from, log_in, press_when_live, send, take_everything

from embermesh import Node, Outgoing, Refused

LAYER = b'{"type": "Point", "coordinates": [-122.7, 38.5]}'


def lose_next_reply(page, path):
    page.route(f"**{path}", lambda route: route.fetch() and route.abort(), times=1)


def unacknowledged(post):
    return sorted(alert["body"]["text"] for alert in post.alerts() if not alert["acknowledged"])


def test_each_alert_stays_up_whole_until_that_one_is_acknowledged(rig, page):
    post, sensor = rig.enrol().start(1, "[post]"), rig.start(2)
    fire = "smoke " * 300 + "FIRE at the east gate"
    for text in fire, "battery low", "battery low":
        alert_from(sensor, text)
    log_in(page, rig)
    press_when_live(page.locator("#banner li", has_text="2 times").get_by_text("Acknowledge"))
    expect(page.locator("#banner li .body")).to_have_text([fire])
    assert unacknowledged(post) == [fire]


def test_a_double_click_acknowledges_one_alert(rig, page):
    post = rig.enrol().start(1, "[post]")
    for node in 2, 3:
        alert_from(rig.start(node), f"fire {node}")
    log_in(page, rig)
    expect(page.locator("#banner li")).to_have_count(2)
    top = page.locator("#banner li").first.get_by_text("Acknowledge")
    press_when_live(top)
    expect(page.locator("#banner li")).to_have_count(1)
    top.hover()
    page.mouse.down(click_count=2)
    page.mouse.up(click_count=2)
    send(page, "2", "a later call")
    expect(page.locator("#sent")).to_contain_text("Accepted")
    assert len(unacknowledged(post)) == 1


@pytest.mark.parametrize(("to", "path", "tasks"), [("2", "/v1/messages", 1), ("2, 3", "/v1/post/orders", 2)])
def test_a_resend_is_safe_after_another_task_and_a_reload_and_says_what_it_did(rig, page, to, path, tasks):
    post = rig.enrol().start(1, "[post]")
    log_in(page, rig)
    lose_next_reply(page, path)
    send(page, to, "drop")
    expect(page.locator("#sent")).to_contain_text("may have been accepted")
    send(page, "3", "climb")
    expect(page.locator("#sent")).to_have_text("Accepted for drone 3.")
    page.reload()
    expect(page.locator("#name")).to_have_text("post 1")
    send(page, to, "drop")
    expect(page.locator("#sent")).to_contain_text("repeats an earlier try")
    assert post.status()["counters"]["accepted"] == tasks + 1

    lose_next_reply(page, path)
    send(page, to, "land")
    expect(page.locator("#sent")).to_contain_text("may have been accepted")
    page.locator(f"#{'tasks' if tasks == 1 else 'orders'} tr", has_text="land").get_by_text("Cancel").click()
    expect(page.locator("#tasks tr", has_text="land").locator(".pill.accepted")).to_have_count(0)
    page.click("#send")
    expect(page.locator("#sent")).to_contain_text("Nothing new was sent")
    page.click("#send")
    expect(page.locator("#sent")).to_contain_text("Accepted")
    assert post.status()["counters"]["accepted"] == 3 * tasks + 1


def test_a_send_that_waits_says_so_and_leaves_the_next_draft_alone(rig, page):
    rig.enrol().start(1, "[post]")
    log_in(page, rig)
    send(page, "3", "  ")
    expect(page.locator("#sent")).to_contain_text("empty")
    send(page, "3", "climb")
    expect(page.locator("#sent")).to_contain_text("Accepted")
    rig.nodes[1].send_signal(signal.SIGSTOP)
    send(page, "2", "drop")
    expect(page.locator("#sent")).to_have_text("Sending…")
    page.fill("#text", "land")
    rig.nodes[1].send_signal(signal.SIGCONT)
    expect(page.locator("#sent")).to_have_text("Accepted for sensor 2.")
    expect(page.locator("#text")).to_have_value("land")


def test_a_name_means_one_thing_or_is_refused(rig, page):
    members = "1,post,,\n3,sensor,,\n4,drone,,\n7,drone,,,Drone 3\n8,drone,,,Drone 4\n9,sensor,,,Ridge\n"
    post = rig.enrol(members).start(1, "[post]")
    post.set_group("ridge", [3, 4])
    log_in(page, rig)
    for typed, said in (
        ("Drone 3", "Accepted for Drone 3 (7)."),
        ("truck 3", "not a truck"),
        ("Drone 4", "ambiguous; write Drone 4 (8) or #4"),
        ("#4", "Accepted for drone 4."),
        ("Ridge", "ambiguous; write group ridge or Ridge (9)"),
        ("group ridge", "Accepted for ridge, 2 members."),
    ):
        send(page, typed, typed)
        expect(page.locator("#sent")).to_contain_text(said)
    assert sorted(task["to"] for task in post.call("GET", "/v1/post/tasks")["tasks"]) == [3, 4, 4, 7]
    page.fill("#find", "group ridge")
    page.keyboard.press("Enter")
    expect(page.locator("#selected")).to_have_text("ridge: 2 members")


def test_a_post_whose_application_has_stopped_says_that_it_is_filling(rig, page):
    post, sensor = rig.enrol().start(1, "storage_bytes = 500000\n[post]"), rig.start(2, "tuning.packing = false")
    sensor.send(Outgoing(1, "first"))
    eventually(lambda: post.read_inbox(None).items)
    take_everything(post.read_inbox)
    sensor.send_batch([Outgoing(1, bytes(2000)) for _ in range(400)])
    log_in(page, rig)
    expect(page.locator("#warnings")).to_contain_text("refuses messages")
    expect(page.locator("#warnings")).to_contain_text("No application is taking messages")


def test_an_old_order_that_waits_can_be_reached_and_cancelled(rig, page):
    post = rig.enrol().start(1, "[post]")
    post.set_group("all", [2, 3])
    for number in range(27):
        post.send_order("all", f"step {number}.", lifetime_s=3600)
    log_in(page, rig)
    page.locator("#tasks-note").get_by_text("Older").click()
    expect(page.locator("#tasks tr")).to_have_count(54)
    first = page.locator("#orders tr", has_text="step 0.")
    first.get_by_text("Cancel").click()
    eventually(lambda: page.wait_for_timeout(20) or post.call("GET", "/v1/post/tasks")["counts"]["accepted"] == 52)


def test_a_file_from_another_node_and_a_bad_layer_among_good_ones_are_not_hidden(rig, page):
    rig.enrol().start(1, "[post]")
    log_in(page, rig)
    page.fill("#find", "2")
    page.keyboard.press("Enter")
    rig.start(3).send(Outgoing(1, b"II*\0\xff" * 100, "bulk"))
    page.locator("#last-file").get_by_text("node 3").click()
    expect(page.locator("#files")).to_contain_text("keeps only the newest JPEG")
    files = [{"name": name, "mimeType": "text/plain", "buffer": it} for name, it in (("bad", b"<"), ("good", LAYER))]
    page.set_input_files("#layer-file", files)
    expect(page.locator("#layers")).to_contain_text("good")
    expect(page.locator("#map-problem")).to_contain_text("bad was not added")
    with pytest.raises(Refused, match="either"):
        Node(rig.home(1) / "api.sock").call("POST", "/v1/post/alerts/acknowledge", {})


def test_an_order_that_is_given_again_is_a_new_one_though_a_member_is_always_refused(rig, page):
    post = rig.enrol().start(1, "[post]")
    post.set_group("north", [2, 3])
    rig.run("revoke", "fleet", "3")
    rig.run("publish", "fleet/decrees/revoke-3-0", "-s", rig.home(1) / "api.sock")
    log_in(page, rig)
    for count, text in enumerate(["open", "close", "open"], 1):
        send(page, "north", text)
        expect(page.locator("#sent")).to_contain_text("1 refused")
        expect(page.locator("#tasks tr")).to_have_count(count)


def test_a_late_retry_of_refused_members_does_not_say_that_nothing_was_sent(rig, page):
    post = rig.enrol().start(1, "[post]")
    log_in(page, rig)

    def long_after(route):
        order = route.fetch().json()
        route.fulfill(json=order | {"sent_s_ago": 1e6})

    def refuse_one(route):
        order = route.fetch().json()
        order["members"][0] |= {"refused": {"cause": "store_full", "message": "full", "retry": True}}
        route.fulfill(json=order)

    for reply, said in (refuse_one, "it goes to all again"), (long_after, "goes only once"):
        page.route("**/v1/post/orders", reply, times=1)
        send(page, "2, 3", "drop")
        expect(page.locator("#sent")).to_contain_text(said)
    assert post.status()["counters"]["accepted"] == 2


def test_the_resend_of_an_order_that_has_ended_says_so_though_a_member_is_always_refused(rig, page):
    post = rig.enrol().start(1, "[post]")
    post.set_group("north", [2, 3])
    rig.run("revoke", "fleet", "3")
    rig.run("publish", "fleet/decrees/revoke-3-0", "-s", rig.home(1) / "api.sock")
    log_in(page, rig)
    lose_next_reply(page, "/v1/post/orders")
    send(page, "north", "drop")
    expect(page.locator("#sent")).to_contain_text("Sending the same again is safe")
    post.cancel(post.call("GET", "/v1/post/tasks")["tasks"][0]["id"])
    sensor = rig.start(2)
    skipped = eventually(lambda: sensor.read_inbox(None, wait_s=1).items)
    sensor.read_inbox(skipped[-1].next, most=0)
    eventually(lambda: post.call("GET", "/v1/post/tasks")["counts"] == {"expired": 1})
    page.click("#send")
    expect(page.locator("#sent")).to_contain_text("Nothing new was sent")


def test_a_task_in_doubt_can_be_cancelled(rig, page):
    post = rig.enrol().start(1, "[post]")
    drone = rig.start(3)
    post.send(Outgoing(3, "drop", "task"))
    eventually(lambda: drone.read_inbox(None).items)
    rig.kill(3)
    shutil.rmtree(rig.home(3) / "data")
    (rig.home(3) / "data").mkdir()
    drone = rig.restart(3)
    eventually(lambda: drone.read_inbox(None) and post.call("GET", "/v1/post/tasks")["counts"] == {"in_doubt": 1})
    log_in(page, rig)
    page.locator("#tasks").get_by_role("button", name="Cancel").click()
    eventually(lambda: page.wait_for_timeout(20) or (drone.read_inbox(None) and not drone.doubts()))


def test_numbers_with_thousands_separators_are_not_taken_for_more_nodes(rig, page):
    rig.enrol().start(1, "[post]")
    log_in(page, rig)
    send(page, "2,003 2,002", "drop")
    expect(page.locator("#sent")).to_contain_text("could be one node or two")


@pytest.mark.parametrize("to, path", [("2", "/v1/messages"), ("2, 3", "/v1/post/orders")])
def test_a_task_has_the_lifetime_of_the_form_or_the_page_says_which_it_has(rig, page, to, path):
    post = rig.enrol().start(1, "[post]")
    log_in(page, rig)

    def send_twice(text):
        page.select_option("#lifetime", "86400")
        send(page, to, text)
        expect(page.locator("#sent")).to_contain_text("No answer")
        page.select_option("#lifetime", "30")
        send(page, to, text)

    def lifetimes(text):
        tasks = post.call("GET", "/v1/post/tasks")["tasks"]
        return {task["lifetime_s"] for task in tasks if task["body"]["text"] == text}

    page.route(f"**{path}", lambda route: route.abort(), times=1)
    send_twice("never came")
    expect(page.locator("#sent")).to_have_class("good")
    assert lifetimes("never came") == {30}
    lose_next_reply(page, path)
    send_twice("got through")
    expect(page.locator("#sent")).to_contain_text("lifetime of 24 h")
    assert lifetimes("got through") == {86400}


def test_the_page_warns_of_any_other_lifetime_that_an_earlier_try_had(rig, page):
    rig.enrol().start(1, "[post]")
    log_in(page, rig)
    for lifetime, lose in ("30", lambda route: route.abort()), ("86400", lambda route: route.fetch() and route.abort()):
        page.route("**/v1/messages", lose, times=1)
        page.select_option("#lifetime", lifetime)
        send(page, "2", "climb")
        expect(page.locator("#sent")).to_contain_text("No answer")
    page.select_option("#lifetime", "30")
    send(page, "2", "climb")
    expect(page.locator("#sent")).to_contain_text("30 s or 24 h")
