"""The console's numbers and colours are true."""

from playwright.sync_api import expect
from rig import eventually
from test_console import log_in

from embermesh import Outgoing


def test_a_long_number_is_shown_whole_and_colours_the_map_after_a_restart(rig, page):
    post, sensor = rig.enrol().start(1, "[post]"), rig.start(2)
    sensor.send_batch([Outgoing(1, "pulses=123456789"), Outgoing(1, "battery=70")])
    eventually(lambda: post.history(2, "battery"))
    rig.kill(1)
    rig.restart(1)
    log_in(page, rig)
    page.select_option("#colour-by", "pulses")
    expect(page.locator("#field-legend")).to_contain_text("123456789 1")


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
    expect(page.locator("#progress-legend")).to_contain_text("have it 0")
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
