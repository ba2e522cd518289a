"""Orders and tasks, through the loss of a post and through its crashes."""

import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from playwright.sync_api import expect
from rig import await_growth, eventually
from test_console import log_in, send

from embermesh import Node, Outgoing, Refused, Unreachable


def bodies_up_to_a_last_task(post, devices):
    for number in devices:
        post.send(Outgoing(number, "last", "task"))
    for device in devices.values():
        eventually(lambda device=device: b"last" in [it.body for it in device.read_inbox(None).items])
    return [[entry.body.decode() for entry in device.read_inbox(None).items] for device in devices.values()]


def test_the_command_can_be_repeated_after_the_whole_post_was_replaced(rig):
    post, devices, ids = rig.enrol().start(1, "[post]"), {2: rig.start(2), 3: rig.start(3)}, []
    for _ in range(2):
        post.set_group("wing", [2, 3])
        for _ in range(2):
            printed = rig.run("group", "send", "wing", "climb", "-k", "one", "--json", "-s", rig.home(1) / "api.sock")
            ids.append([member["id"] for member in json.loads(printed)["members"]])
        eventually(lambda: all(device.read_inbox(None).items for device in devices.values()))
        rig.replace_post()
    assert ids == ids[:1] * 4
    assert bodies_up_to_a_last_task(post, devices) == [["climb", "last"]] * 2


def test_the_console_can_send_again_after_the_whole_post_was_replaced(rig, page):
    post, devices = rig.enrol().start(1, "[post]"), {2: rig.start(2), 3: rig.start(3)}
    log_in(page, rig)

    def lose_the_reply(route):
        if route.request.method != "POST":
            return route.fallback()
        route.fetch()
        route.abort()

    page.route("**/v1/post/orders", lose_the_reply)
    expect(page.locator("#map")).to_be_visible()
    page.fill("#to", "2, 3")
    expect(page.locator("#send")).to_have_text("Send to 2 nodes")
    send(page, "2, 3", "climb")
    expect(page.locator("#sent")).to_contain_text("Sending the same again is safe")
    eventually(lambda: all(device.read_inbox(None).items for device in devices.values()))
    rig.replace_post()
    page.unroute("**/v1/post/orders")
    page.click("#send")
    expect(page.locator("#sent")).to_contain_text("goes only once to 2 nodes")
    assert bodies_up_to_a_last_task(post, devices) == [["climb", "last"]] * 2


def test_an_order_whose_booking_has_lapsed_is_booked_again(rig):
    post, drone = rig.enrol().start(1, "[post]"), rig.start(3)
    post.set_group("wing", [3])
    bookings = post.book_order("wing", "climb", lifetime_s=600, key="one")
    post.send(Outgoing(3, "first", "task"))
    assert post.send_order("wing", "climb", lifetime_s=600, key="one", bookings=bookings).state == "incomplete"
    assert post.send_order("wing", "climb", lifetime_s=600, key="one").state != "incomplete"
    assert bodies_up_to_a_last_task(post, {3: drone}) == [["first", "climb", "last"]]


def test_every_task_shows_its_words_whenever_the_post_is_killed(rig):
    post, drone = rig.enrol().start(1, "[post]"), rig.start(3)
    accepted, enough = [], threading.Event()

    def issue(name):
        impatient = Node(rig.home(1) / "api.sock", patience_s=0)
        while not enough.wait(0.001):
            message = {"to": 3, "class": "task", "lifetime_s": 600, "text": f"{name} {len(accepted)}"}
            with suppress(Unreachable):
                accepted.append(impatient.call("POST", "/v1/messages", message)["id"])

    with ThreadPoolExecutor() as pool:
        issuers = [pool.submit(issue, name) for name in "abcd"]
        try:
            for _ in range(20):
                await_growth(accepted, 10)
                rig.kill(1)
                rig.restart(1)
        finally:
            enough.set()
        assert [issuer.result() for issuer in issuers] == [None] * 4
    last, run, position = post.send(Outgoing(3, "last", "task")), {}, None
    while last not in run:
        page = drone.read_inbox(position, wait_s=1)
        run, position = run | {entry.id: entry.body.decode() for entry in page.items}, page.next
    drone.read_inbox(position, most=0)
    eventually(lambda: post.call("GET", "/v1/post/tasks")["counts"] == {"delivered": len(run)})
    shown = post.call("GET", "/v1/post/tasks", max=10_000)["tasks"]
    assert {task["id"]: task["body"] and task["body"]["text"] for task in shown} == run


def test_a_post_whose_data_was_restored_can_cancel_what_its_own_folder_remembers(rig):
    rig.enrol().start(1, "[post]").set_group("wing", [2])
    rig.kill(1)
    data, backup = rig.home(1) / "data", rig.home(1) / "backup"
    shutil.copytree(data, backup)
    post = rig.start(1, "[post]")
    post.send_order("wing", "climb", key="one", lifetime_s=600)
    (task,) = post.call("GET", "/v1/post/tasks")["tasks"]
    rig.kill(1)
    shutil.rmtree(data)
    backup.rename(data)
    post = rig.start(1, "[post]")
    with pytest.raises(Refused):
        post.cancel(task["id"] + "1")
    post.cancel(task["id"])


def test_a_repeat_goes_only_to_the_member_that_was_refused(rig):
    post, devices = rig.enrol().start(1, "[post]"), {2: rig.start(2), 3: rig.start(3)}
    bookings = post.book_order("2,3", "climb", lifetime_s=600, key="one")
    post.send(Outgoing(3, "first", "task"))
    before = post.send_order("2,3", "climb", lifetime_s=600, key="one", bookings=bookings)
    assert (before.ids.keys(), before.members[3]) == ({2}, "refused")
    rig.kill(1)
    assert rig.restart(1).send_order("2,3", "climb", lifetime_s=600, key="one").ids[2] == before.ids[2]
    assert bodies_up_to_a_last_task(post, devices) == [["climb", "last"], ["first", "climb", "last"]]
