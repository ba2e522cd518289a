"""The post keeps what it promises, whatever its application, its clock or its folder does."""

import json
import resource
import signal

import pytest
from rig import BINARY, PATIENCE_S, eventually, next_entries
from test_console import photograph

from embermesh import Node, Outgoing, Unreachable


def test_a_picture_is_kept_though_the_application_acknowledges_it_at_once(rig):
    post, drone = rig.enrol().start(1, "storage_bytes = 40000000\n[post]"), rig.start(3)
    position = post.read_inbox(None).next
    for body in photograph(2500), photograph(2501):
        (rig.folder / "picture").write_bytes(body)
        sent = drone.send_file(1, rig.folder / "picture")
        page = next_entries(post, position)
        assert [entry.id for entry in page.items] == [sent]
        position = post.read_inbox(page.next, most=0).next
        rig.kill(1)
        assert rig.restart(1).picture(sent) == body


def test_the_map_goes_on_after_a_clock_that_was_ahead_is_corrected(rig):
    rig.enrol()
    (rig.home(1) / "offset").write_text("7200")
    post = rig.start(1, "[post]\n[faults]\nclock_offset_file = 'offset'")

    def fly_to(longitude):
        # Each start of the drone is a new flow, so only the post's clock orders its fixes.
        rig.start(3).send(Outgoing(1, json.dumps({"lat": 38.5, "lon": longitude})))
        place = [longitude, 38.5]
        eventually(lambda: (post.call("GET", "/v1/post/nodes/3")["geometry"] or {}).get("coordinates") == place)
        rig.kill(3)

    fly_to(-122.1)
    post.set_group("saved", [3])
    rig.kill(1)
    (rig.home(1) / "offset").unlink()
    rig.restart(1)
    fly_to(-122.9)


def test_a_change_that_could_not_be_saved_is_not_called_refused(rig):
    rig.enrol().start(1, "[post]").set_group("wing", [2])
    rig.kill(1)
    command = ["sh", "-c", f'trap "" {signal.SIGXFSZ.value}; exec "$0" node --settings node.toml', BINARY]
    process = rig.spawn(command, cwd=rig.home(1))
    Node(rig.home(1) / "api.sock", patience_s=PATIENCE_S).set_group("wing", [2])
    resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, 0))
    with pytest.raises(Unreachable, match="partly done"):
        Node(rig.home(1) / "api.sock", patience_s=0).set_group("wing", [3])


def test_the_node_works_while_the_posts_folder_is_away_and_the_console_returns_with_it(rig):
    rig.enrol().start(1, "[post]").set_group("wing", [3])
    rig.kill(1)
    (rig.home(1) / "post").rename(rig.folder / "aside")
    post = rig.restart(1)
    assert [fault["part"] for fault in post.status()["faults"]] == ["the post's folder"]
    post.send(Outgoing(3, "climb", "task"))
    (rig.folder / "aside").rename(rig.home(1) / "post")
    eventually(lambda: not post.status()["faults"])
    post.send_order("wing", "land", lifetime_s=600)
    drone = rig.start(3)
    eventually(lambda: [entry.body for entry in drone.read_inbox(None).items] == [b"climb", b"land"])


@pytest.mark.parametrize("restarts", [False, True])
def test_a_picture_that_the_folder_could_not_take_is_kept_once_it_can(rig, restarts):
    post, obstacle = rig.enrol().start(1, "[post]"), rig.home(1) / "post" / "pictures"
    obstacle.touch()
    sent = rig.start(3).send(Outgoing(1, photograph(140), "bulk"))
    assert not eventually(post.files)[0]["picture"]
    if restarts:
        post.set_group("saved", [3])
        rig.kill(1)
    obstacle.unlink()
    if restarts:
        post = rig.restart(1)
    eventually(lambda: post.files()[0]["picture"] and not post.status()["faults"])
    assert post.picture(sent)


def test_a_clock_that_was_far_behind_and_then_a_little_ages_no_alert(rig):
    post = rig.enrol().start(1, "[post]\n[faults]\nclock_offset_file = 'offset'")
    rig.start(2).send(Outgoing(1, "fire", "alert"))
    eventually(post.alerts)
    for offset_s in -864_000, -300:
        post.set_group("saved", [3])
        rig.kill(1)
        (rig.home(1) / "offset").write_text(str(offset_s))
        post = rig.restart(1)
    assert post.alerts()[0]["raised_s_ago"] < 600
