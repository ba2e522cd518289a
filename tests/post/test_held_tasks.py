"""A file and a task that waits for it, when the post's folder or its node's disk is lost or restored."""

import json
import shutil
import subprocess
import time

import pytest
from rig import BINARY, eventually
from test_groups import group, inbox

from embermesh import Outgoing


def send_file(rig):
    (rig.folder / "v2.bin").write_bytes(b"image")
    group(rig, "send", "2,3", "--file", "v2.bin", "-k", "image")


def send_task(post, lifetime_s=600):
    return post.send_order("2,3", "install", after="image", key="go", lifetime_s=lifetime_s)


def hold_and_copy(rig, lifetime_s=600):
    post = rig.enrol().start(1, "[post]")
    send_file(rig)
    send_task(post, lifetime_s)
    rig.kill(1)
    for folder in "data", "post":
        shutil.copytree(rig.home(1) / folder, rig.folder / f"old-{folder}")
    return rig.restart(1)


def install(rig, post):
    device, handed = rig.start(2), []
    eventually(lambda: handed.extend(inbox(device)) or post.order("go").members[2] == "delivered")
    assert handed == ["v2.bin", "install"]
    # An order shows a receipt as soon as it is heard, but only its report proves that a crash will leave it.
    task = post.order("go").ids[2]
    eventually(lambda: any(report.id == task for report in post.read_reports(None).items))
    return device


def restore(rig, *folders):
    rig.kill(1)
    for folder in folders:
        shutil.rmtree(rig.home(1) / folder)
        (rig.folder / f"old-{folder}").rename(rig.home(1) / folder)
    rig.restart(1)


def handed_since(post, device):
    """All that the device is handed, once the post has had time to look at its held tasks."""
    time.sleep(3)
    post.send(Outgoing(2, "last", "task"))
    handed = []
    eventually(lambda: handed.extend(inbox(device)) or "last" in handed)
    return handed[:-1]


def confirm_that_it_never_ran(rig, post):
    late, handed = rig.start(3), []
    eventually(lambda: handed.extend(inbox(late)) or ("v2.bin" in handed and post.order("go").state != "waiting"))
    assert (post.order("go").members, set(handed)) == ({2: "delivered", 3: "expired"}, {"v2.bin", "skipped"})


def test_a_restored_folder_does_not_call_a_task_expired_that_it_has_sent(rig):
    post = hold_and_copy(rig)
    install(rig, post)
    ids = post.order("go").ids
    restore(rig, "post")
    order = post.cancel_order("go")
    assert (order.members, order.ids) == ({2: "delivered", 3: "overdue"}, ids)
    confirm_that_it_never_ran(rig, post)


def test_nor_does_one_that_is_restored_after_the_lifetime(rig):
    post, end = hold_and_copy(rig, lifetime_s=20), time.monotonic() + 20
    install(rig, post)
    time.sleep(max(0, end - time.monotonic()))
    restore(rig, "post")
    eventually(lambda: post.order("go").members == {2: "delivered", 3: "overdue"})
    confirm_that_it_never_ran(rig, post)


def test_the_orders_can_be_repeated_after_the_folder_is_lost(rig):
    post = hold_and_copy(rig)
    device = install(rig, post)
    rig.kill(1)
    shutil.rmtree(rig.home(1) / "post")
    rig.restart(1)
    send_file(rig)
    assert send_task(post).members == {2: "delivered", 3: "held"}
    assert handed_since(post, device) == []


def test_a_post_that_has_been_replaced_does_not_have_a_task_run_again(rig):
    post = hold_and_copy(rig)
    device = install(rig, post)
    rig.replace_post()
    send_file(rig)
    send_task(post)
    assert handed_since(post, device) == ["skipped"]
    eventually(lambda: not inbox(device) and post.order("go").members[2] == "in_doubt")


def test_an_old_folder_beside_a_new_disk_asks_the_members_who_has_had_the_task(rig):
    post = hold_and_copy(rig)
    device = install(rig, post)
    rig.replace_post()
    restore(rig, "post")
    assert handed_since(post, device) == []
    order = json.loads(group(rig, "cancel", "go", "--json"))
    assert set(order["counts"]) <= {"overdue", "delivered"}
    absent, handed = rig.start(3), []
    settled = {2: "delivered", 3: "expired"}
    eventually(lambda: handed.extend(inbox(absent) + inbox(device)) or post.order("go").members == settled)
    assert "install" not in handed


def test_repeating_a_files_order_sends_what_went_with_the_disk_unless_it_is_cancelled(rig):
    post = hold_and_copy(rig)
    ids = post.order("image").ids
    rig.replace_post()
    restore(rig, "post")
    assert post.cancel_order("image", node=3).members == {2: "unknown", 3: "overdue"}
    send_file(rig)
    order, device = post.order("image"), rig.start(2)
    assert (order.members, order.ids) == ({2: "accepted", 3: "overdue"}, ids)
    assert eventually(lambda: inbox(device)) == ["v2.bin"]


def test_a_task_stays_held_through_more_restarts_than_the_node_remembers(rig):
    post = hold_and_copy(rig)
    for _ in range(10):
        assert send_task(post).members == {2: "held", 3: "held"}
        restore(rig)
    install(rig, post)


def test_a_folder_and_a_disk_that_are_restored_together_do_not_send_the_task_again(rig):
    post = hold_and_copy(rig)
    device = install(rig, post)
    restore(rig, "data", "post")
    eventually(lambda: post.order("image").members[2] == "delivered")
    assert handed_since(post, device) == []
    eventually(lambda: post.order("go").members == {2: "delivered", 3: "held"})
    late, handed = rig.start(3), []
    eventually(lambda: handed.extend(inbox(late)) or post.order("go").members[3] == "delivered")
    assert handed == ["v2.bin", "install"]


def test_repeating_both_orders_gives_them_to_a_revoked_members_successor(rig):
    post = rig.enrol().start(1, "[post]")
    publish = lambda decree: rig.run("publish", f"fleet/decrees/{decree}", "-s", rig.home(1) / "api.sock")
    rig.run("revoke", "fleet", "2")
    publish("revoke-2-0")
    with pytest.raises(subprocess.CalledProcessError):
        send_file(rig)
    assert send_task(post).members == {2: "refused", 3: "held"}
    shutil.rmtree(rig.home(2) / "data")
    rig.run("enrol", "fleet", "--replace", "2")
    publish("announce-2-1")
    send_file(rig)
    assert send_task(post).members == {2: "held", 3: "held"}


def test_a_successor_runs_no_task_without_its_file(rig):
    post, predecessor = rig.enrol().start(1, "[post]"), rig.start(2)
    send_file(rig)
    eventually(lambda: not inbox(predecessor) and post.order("image").members[2] == "delivered")
    rig.kill(2)
    shutil.rmtree(rig.home(2) / "data")
    rig.run("enrol", "fleet", "--replace", "2")
    successor, handed = rig.start(2), []
    # A task that is about as old as the successor would be in doubt.
    eventually(lambda: successor.status()["uptime_s"] > 12)
    send_file(rig)
    send_task(post)
    eventually(lambda: handed.extend(inbox(successor)) or post.order("go").members[2] in ("expired", "delivered"))
    assert (handed, post.order("go").members[2]) == (["skipped"], "expired")


def test_a_task_that_was_shown_as_expired_does_not_run_from_an_old_folder_beside_a_new_disk(rig):
    post, handed = rig.enrol().start(1, "[post]"), []
    send_file(rig)
    send_task(post)
    shutil.copytree(rig.home(1) / "post", rig.folder / "old-post")
    assert post.cancel_order("go").members == {2: "overdue", 3: "overdue"}
    device = rig.start(2)
    eventually(lambda: handed.extend(inbox(device)) or (handed and post.order("go").members[2] == "expired"))
    rig.replace_post()
    restore(rig, "post")
    send_file(rig)
    send_task(post)
    assert "install" not in handed + handed_since(post, device)


@pytest.mark.parametrize("old_folders", [[], ["post"]], ids=["as it was", "with an old folder"])
@pytest.mark.parametrize("release", ["release_0_5", "release_0_6", "last_release"])
def test_what_an_earlier_release_is_holding_runs_once_and_before_later_tasks(
    rig, request, release, monkeypatch, old_folders
):
    earlier = request.getfixturevalue(release)
    restart = rig.restart
    with monkeypatch.context() as old:
        old.setattr("rig.BINARY", earlier)
        old.setattr(rig, "restart", lambda node: restart(node, earlier))
        post = hold_and_copy(rig)
        device = install(rig, post)
        rig.start(3)
        rig.kill(3)
        assert post.order("go").members == {2: "delivered", 3: "held"}
    restore(rig, *old_folders)
    assert rig.nodes[1].args[0] == BINARY
    assert handed_since(post, device) == []
    post.send(Outgoing(3, "rollback", "task"))
    late, handed = rig.restart(3, earlier), []
    # It cannot wait for a file, so it takes the task only once it is upgraded too.
    eventually(lambda: handed.extend(inbox(late)) or post.order("image").state == "delivered")
    rig.kill(3)
    late = rig.restart(3)
    eventually(lambda: handed.extend(inbox(late)) or "rollback" in handed)
    restore(rig)
    assert (handed_since(post, device), handed + inbox(late)) == ([], ["v2.bin", "install", "rollback"])
