"""One task or file for many: whom it goes to, a task that waits for it, and how far it has got."""

import io
import random
import subprocess

import pytest
from playwright.sync_api import expect
from rig import BINARY, PATIENCE_S, eventually
from test_console import log_in

from embermesh import GroupMessage, Outgoing, Refused

FLEET = "1,post,38.5,-122.7\n2,sensor,38.51,-122.71\n3,drone,38.52,-122.72\n4,sensor,38.6,-122.9\n7,sensor,,\n"
IMAGE = random.Random(1).randbytes(200_000)


def inbox(device):
    """What it has been handed, each file by its name. All of it is then acknowledged."""
    page = device.read_inbox(None)
    device.read_inbox(page.next, most=0)
    return [getattr(it, "name", None) or getattr(it, "body", b"skipped").decode() for it in page.items]


def group(rig, *words):
    return rig.run("group", *words, "-s", rig.home(1) / "api.sock").decode().strip()


def test_an_order_can_go_to_ranges_a_role_an_area_or_those_in_several(rig):
    post = rig.enrol(FLEET).start(1, "[post]")
    ring = [[-123, 38], [-122, 38], [-122, 39], [-123, 39], [-123, 38]]
    hole = [[-122.95, 38.55], [-122.85, 38.55], [-122.9, 38.65], [-122.95, 38.55]]
    shape = {"type": "Polygon", "coordinates": [ring, hole]}
    post.call("PUT", "/v1/post/layers/sectors", {"type": "Feature", "properties": {"Name": "North"}, "geometry": shape})
    post.set_group("crew 3-4", [7])
    meanings = {
        "1-3, 7": "2,3,7",
        "role:sensor": "2,4,7",
        "area:north": "2,3",
        "area:sectors & role:sensor": "2",
        "area:38.55,-123,39,-122": "4",
        "3-4": "3,4",
        "crew 3-4": "7",
    }
    assert {words: group(rig, "members", words) for words in meanings} == meanings
    assert post.send_order("role:sensor", "go", lifetime_s=60).members.keys() == {2, 4, 7}
    for words in "4-2", "2,9", "role:cook", "role:truck", "area:south", "area:39,-123,38,-122", "2 &", "":
        with pytest.raises(Refused):
            post.send_order(words, "go", lifetime_s=60)
    assert post.status()["counters"]["accepted"] == 3


def test_a_task_waits_for_its_file_through_a_crash_and_a_later_one_waits_behind_it(rig):
    post, near = rig.enrol(FLEET).start(1, "[post]"), rig.start(2)
    (rig.folder / "v2.bin").write_bytes(IMAGE)
    group(rig, "send", "role:sensor", "--file", "v2.bin", "-k", "image")
    assert group(rig, "send", "role:sensor", "install", "--after", "image", "-k", "go") == "waiting: 3 held"
    post.send(Outgoing(2, "rollback", "task"))
    (file,), body = eventually(lambda: near.read_inbox(None).items), io.BytesIO()
    eventually(lambda: post.status()["blocking_tasks"] == [post.order("go").ids[2]])
    near.download(file, body)
    assert (body.getvalue(), post.order("go").members[2]) == (IMAGE, "held")
    rig.kill(1)
    handed = []
    eventually(lambda: handed.extend(inbox(near)) or "rollback" in handed)
    assert handed == ["v2.bin", "install", "rollback"]
    rig.restart(1)
    assert "node 4, never heard here: held; its file is missing: it waits for" in group(rig, "state", "go", "--missing")

    group(rig, "cancel", "image", "--node", "4")
    # Only the member can confirm that it never had the task.
    assert post.cancel_order("go", node=7).members[7] == "overdue"
    without_file, without_task = rig.start(4), rig.start(7)
    handed = []
    eventually(lambda: handed.extend(inbox(without_task) + inbox(without_file)) or "v2.bin" in handed)
    eventually(lambda: handed.extend(inbox(without_task) + inbox(without_file)) or post.order("go").state != "waiting")
    assert [it for it in handed if it != "skipped"] == ["v2.bin"]
    assert post.order("go").members == {2: "delivered", 4: "expired", 7: "expired"}
    with pytest.raises(subprocess.CalledProcessError):
        group(rig, "state", "image", "--wait")
    assert post.order("image").missing.keys() == {4}


def test_a_role_has_a_member_with_new_keys_that_has_not_been_heard_since(rig):
    rig.enrol(FLEET).start(1, "[post]")
    rig.run("rotate", "fleet", "4")
    rig.run("revoke", "fleet", "7")
    for decree in "announce-4-1", "revoke-4-0", "revoke-7-0":
        rig.run("publish", f"fleet/decrees/{decree}", "-s", rig.home(1) / "api.sock")
    assert group(rig, "members", "role:sensor") == "2,4"


def test_a_wait_ends_after_the_lifetime_although_a_member_never_answers(rig):
    rig.enrol().start(1, "[post]")
    group(rig, "send", "2", "go", "-k", "go", "--lifetime", "20s")
    # A post that has restarted cannot be sure that no copy has left.
    rig.kill(1)
    rig.restart(1)
    words = "group", "state", "go", "--wait", "-s", rig.home(1) / "api.sock"
    waiting = rig.spawn([BINARY, *words], stdout=subprocess.PIPE)
    assert waiting.communicate(timeout=PATIENCE_S)[0] == b"waiting: 1 overdue\n"
    assert waiting.returncode != 0


def test_any_issuer_can_send_to_a_list_and_repeat_that_after_losing_its_disk(rig):
    post, devices = rig.enrol().start(1, "[post]"), [rig.start(2), rig.start(3)]
    with pytest.raises(Refused, match="because of node 9"):
        post.send_to_group(GroupMessage([2, 3, 9], "never"))
    message = GroupMessage(range(2, 4), IMAGE, "bulk", name="v2.bin")
    ids = post.send_to_group(message)
    assert [eventually(lambda it=it: inbox(it)) for it in devices] == [["v2.bin"]] * 2
    rig.replace_post()
    assert post.send_to_group(message) == ids
    eventually(lambda: {it.id for it in post.read_reports(None).items if it.outcome == "delivered"} == {*ids.values()})
    assert [inbox(it) for it in devices] == [[], []]


def test_the_console_sends_a_file_and_shows_who_is_missing(rig, page):
    rig.enrol(FLEET).start(1, "[post]")
    near = rig.start(2)
    log_in(page, rig)
    page.fill("#to", "2-4")
    expect(page.locator("#send")).to_have_text("Send to 2-4, 3 members")
    page.set_input_files("#file", {"name": "v2.bin", "mimeType": "application/octet-stream", "buffer": IMAGE})
    page.click("#send")
    expect(page.locator("#sent")).to_have_text("Accepted for 2-4, 3 members.")
    page.select_option("#after", label="v2.bin")
    page.fill("#text", "install")
    page.click("#send")
    expect(page.locator("#orders")).to_contain_text("3 held")
    assert [eventually(lambda: inbox(near)) for _ in range(2)] == [["v2.bin"], ["install"]]
    page.locator("#orders tr", has_text="200 kB").get_by_text("Map").click()
    expect(page.locator("#progress-title")).to_have_text("v2.bin: 1 of 3 have it")
    expect(page.locator("#missing li")).to_contain_text(["node 3", "node 4"])
    page.locator("#missing li", has_text="node 4").get_by_text("Cancel").click()
    expect(page.locator("#missing .pill")).to_have_count(2)
    expect(page.locator("#missing li").first).to_contain_text("node 4 overdue")
