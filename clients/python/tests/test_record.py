import json
import shutil
import subprocess
import threading
import time
from pathlib import Path

import pytest
from rig import BINARY, eventually

from embermesh import FileBookmark, Node, Outgoing, Recorder, Refused, Result, Skipped


def test_a_device_on_an_empty_disk_gets_what_it_lacks_and_nothing_twice(rig):
    post, device = rig.enrol().start(1), rig.start(2)
    bookmark = FileBookmark(rig.folder / "position")
    had = post.send(Outgoing(2, b"climb" * 1000, class_="task"))
    entries = device.follow_inbox(bookmark)
    assert next(entries).id == had
    rig.kill(1)
    post = rig.restart(1)
    lacks = post.send(Outgoing(2, b"drop", class_="task"))
    # Asking for the second saves the first. The post is off by then, so it never hears that.
    eventually(lambda: device.status()["inbox_unread"] == 2)
    rig.kill(1)
    assert next(entries).id == lacks
    entries.close()
    rig.kill(2)
    for file in (rig.home(2) / "data").iterdir():
        file.unlink()

    post, device = rig.restart(1), rig.restart(2)
    assert next(device.follow_inbox(bookmark)).id == lacks
    eventually(lambda: post.trace(had)["state"] == "delivered")
    assert device.doubts() == []


def test_recv_and_the_client_keep_the_same_record(rig):
    post, device = rig.enrol().start(1), rig.start(2)
    bookmark = FileBookmark(rig.folder / "position")
    recv = ["recv", "-s", rig.home(2) / "api.sock", "--position", bookmark.path, "--reader", "", "-n1", "-w2m"]
    sent = [post.send(Outgoing(2, b"climb", class_="task")) for _ in range(4)]
    rig.run(*recv)
    entries = device.follow_inbox(bookmark)
    assert [next(entries).id, next(entries).id] == sent[1:3]
    entries.close()
    assert sent[2].encode() in rig.run(*recv)
    assert presented(f"{bookmark.path}.record", bookmark.load()) == {
        "covers_s": None,
        "had": {sent[0]: 3},
        "skipped": {},
        "last_tasks": [sent[2]],
    }


@pytest.mark.parametrize("reader", ["client", "recv"])
def test_a_task_that_was_in_hand_when_its_disk_was_lost_is_not_reported_expired(rig, reader):
    post, device = rig.enrol().start(1), rig.start(2)
    bookmark = FileBookmark(rig.folder / "position")
    recv = ["recv", "-s", rig.home(2) / "api.sock", "--position", bookmark.path, "--reader", "", "-n1", "-w2m"]
    post.send(Outgoing(2, b"climb", class_="task"))
    rig.run(*recv)
    task = post.send(Outgoing(2, b"drop", class_="task"))
    if reader == "client":
        assert next(device.follow_inbox(bookmark)).id == task
    else:
        # It cannot know how much of the task it has printed.
        before = bookmark.load()
        with open("/dev/full", "wb") as full:
            assert subprocess.run([BINARY, *map(str, recv)], stdout=full, check=False).returncode != 0
        assert bookmark.load() == before
    assert presented(f"{bookmark.path}.record", bookmark.load())["unsure"] == {task: 1}
    rig.kill(2)
    for file in (rig.home(2) / "data").iterdir():
        file.unlink()

    post.cancel(task)
    device, recorder, position = rig.restart(2), Recorder(f"{bookmark.path}.record"), bookmark.load()

    def outcomes():
        nonlocal position
        position = device.read_inbox(position, wait_s=1, recorder=recorder).next
        return [report.outcome for report in post.read_reports(None).items if report.id == task]

    eventually(outcomes)
    assert outcomes() == ["in_doubt"]


def test_a_task_that_ends_while_the_record_is_saved_comes_as_skipped(rig):
    class Slow(Recorder):
        def save_unsure(self):
            super().save_unsure()
            time.sleep(max(0, ends_at - time.monotonic()))

    post, device = rig.enrol().start(1), rig.start(2)
    eventually(lambda: post.status()["neighbours"])
    task, ends_at = post.send(Outgoing(2, b"climb", class_="task", lifetime_s=5)), time.monotonic() + 6
    page = device.read_inbox(None, wait_s=5, recorder=Slow(rig.folder / "record"))
    assert all(isinstance(entry, Skipped) and entry.id == task for entry in page.items)


def page(uptime_s, numbers, end, start="a", **more):
    task = {"kind": "message", "source": 1, "class": "task", "bytes": 1}
    entries = [task | {"id": f"1-2-task-0a-{number}", "next": f"{start}.0.{number + 1}"} for number in numbers]
    facts = {"follows_on": True, "uptime_s": uptime_s, "wants_record": False}
    return {"entries": entries, "next": f"{start}.0.{end}"} | facts | more


def presented(path, position):
    return Recorder(path).handle_page(position, page(0, [], 0, "new", wants_record=True))


def test_a_record_covers_only_the_time_in_which_it_missed_nothing(tmp_path):
    def take(position, served):
        recorder = Recorder(path)
        recorder.handle_page(position, served)
        recorder.save(served["next"])
        return served["next"]

    path = tmp_path / "record"
    position = take(take(take("a.0.7", page(1000, [7], 8)), page(1030, [8], 9)), page(12, [], 9, "b"))
    sound = path.read_bytes()
    assert [presented(path, one)["covers_s"] for one in (position, "a.0.9", "b.0.20")] == [42, 42, 0]
    assert presented(path, take(position, page(20, [15], 16, "b", follows_on=False)))["covers_s"] == 0
    for damaged in (sound[:-9], b"\xff" + sound, b"[]\n", b""):
        path.write_bytes(damaged)
        assert presented(path, position)["covers_s"] == 0


def test_a_record_stays_small_and_covers_only_what_it_still_has(tmp_path):
    path, position = tmp_path / "record", None
    recorder = Recorder(path)
    for second in range(100):
        served = page(second, range(2000 * second, 2000 * (second + 1), 2), 2000 * (second + 1))
        recorder.handle_page(position, served)
        recorder.save(position := served["next"])
    record = presented(path, position)
    assert record["covers_s"] >= 16 and len(json.dumps(record)) < 2 << 20 and len(record["had"]) < 60_000
    assert all(f"1-2-task-0a-{n}" in record["had"] for n in range(2000 * (100 - int(record["covers_s"])), 200_000, 2))


def test_a_record_claims_only_what_the_stored_position_passes_and_believes_no_flipped_bit(tmp_path):
    path, position = tmp_path / "record", None
    for served in page(5, range(7), 7), page(6, [7, 8], 9):
        recorder = Recorder(path)
        recorder.handle_page(position, served)
        recorder.save(position := served["next"])
    assert [presented(path, one)["had"] for one in ("a.0.7", "a.0.9")] == [{"1-2-task-0a-0": n} for n in (7, 9)]
    sound = path.read_bytes()
    for at in range(len(sound)):
        for bit in range(8):
            path.write_bytes(sound[:at] + bytes([sound[at] ^ 1 << bit]) + sound[at + 1 :])
            record = presented(path, position)
            assert record["had"] in [{"1-2-task-0a-0": 9}] + [{}, {"1-2-task-0a-0": 7}] * (record["covers_s"] == 0)


def test_the_record_of_a_new_device_begins_before_anything_has_come(rig):
    post, device = rig.enrol().start(1), rig.start(2)
    bookmark, ran = FileBookmark(rig.folder / "position"), []
    follower = threading.Thread(target=lambda: ran.append(next(device.follow_inbox(bookmark))), daemon=True)
    follower.start()
    time.sleep(3)
    rig.kill(2)
    task = post.send(Outgoing(2, b"climb", class_="task"))
    for file in (rig.home(2) / "data").iterdir():
        file.unlink()
    rig.restart(2)
    eventually(lambda: [entry.id for entry in ran] == [task])


@pytest.mark.parametrize("teller", ["reader", "recorder", "command"])
def test_a_device_on_an_empty_disk_takes_a_result_only_for_what_it_is_shown_to_have_served(rig, teller):
    post, device = rig.enrol().start(1), rig.start(2)
    bookmark, socket = FileBookmark(rig.folder / "position"), rig.home(2) / "api.sock"
    task = post.send(Outgoing(2, b"climb", class_="task"))
    entries = device.follow_inbox(bookmark)
    assert next(entries).id == task
    entries.close()
    rig.kill(2)
    for file in (rig.home(2) / "data").iterdir():
        file.unlink()
    rig.restart(2)

    stranger, result = Node(socket, patience_s=0), Result(True, "up")
    with pytest.raises(Refused) as refusal:
        stranger.finish(task, result)
    assert (refusal.value.cause, refusal.value.retry) == ("not_known_served", True)
    if teller == "reader":
        device.finish(task, result)
    elif teller == "recorder":
        stranger.finish(task, result, recorder=Recorder(f"{bookmark.path}.record"))
    else:
        rig.run("finish", "-s", socket, "--position", bookmark.path, task, "up")
    eventually(lambda: [report for report in post.read_reports(None).items if report.result == result])


def test_a_groups_file_claims_no_later_id_nor_does_one_that_0_5_0_recorded(tmp_path):
    path = shutil.copy(Path(__file__).parents[3] / "fixtures/0.5.0-group-file.record", tmp_path)
    first, second = "00000000000a.0.1", "00000000000a.0.2"
    record = presented(path, first)
    assert (record["covers_s"], record["had"]) == (0, {"1-2-bulk-00000000000a-0": 1})

    file = {"kind": "message", "id": "1-2-bulk-00000000000a-1", "class": "bulk", "bytes": 100_000, "next": second}
    page = {"entries": [file], "next": second, "follows_on": True, "uptime_s": 12, "wants_record": False}
    recorder = Recorder(path)
    recorder.handle_page(first, page)
    recorder.save(second)
    record = presented(path, second)
    assert (record["covers_s"], record["had"]) == (7, {"1-2-bulk-00000000000a-0": 2})
