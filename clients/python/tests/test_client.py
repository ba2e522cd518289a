import io
import os
import socket
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import pytest
from rig import await_growth, eventually

from embermesh import FileBookmark, Message, Node, Outgoing, Refused, Result, Unreachable

PACKAGE = Path(__file__).parents[1]


def example(rig, name, node, *arguments):
    command = [sys.executable, PACKAGE / "examples" / name, "--socket", rig.home(node) / "api.sock", *arguments]
    return rig.spawn(command, env={**os.environ, "PYTHONPATH": str(PACKAGE)}, cwd=rig.folder)


def test_a_node_is_found_where_the_commands_find_it(rig, monkeypatch):
    rig.enrol().start(2)
    monkeypatch.setenv("EMBERMESH_SOCKET", str(rig.home(2) / "api.sock"))
    assert Node(patience_s=5).status()["node"] == 2


def test_each_message_arrives_once_though_its_source_is_killed_while_it_is_sent(rig):
    post, sensor = rig.enrol().start(1), rig.start(2)
    ids, enough = [], threading.Event()

    def send():
        while not enough.is_set():
            ids.append(sensor.send(Outgoing(1, str(len(ids)))))

    with ThreadPoolExecutor() as pool:
        sending = pool.submit(send)
        try:
            for _ in range(4):
                await_growth(ids, 50)
                rig.kill(2)
                rig.restart(2)
        finally:
            enough.set()
        sending.result()
    page = eventually(lambda: (page := post.read_inbox(None, most=10_000)) and len(page.items) >= len(ids) and page)
    assert sorted((int(entry.body), entry.id) for entry in page.items) == list(enumerate(ids))


@pytest.mark.parametrize("loses_disk", [False, True])
def test_a_lost_reply_does_not_make_a_second_message(rig, loses_disk):
    post, sensor = rig.enrol().start(1), rig.start(2)
    with socket.socket(socket.AF_UNIX) as listener, ThreadPoolExecutor() as pool:
        listener.bind(str(rig.folder / "lossy"))
        listener.listen()
        sending = pool.submit(Node(rig.folder / "lossy").send, Outgoing(1, "once"))
        # The booking, the first try and the retry.
        for is_lost in (False, True, False):
            with listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as node:
                node.connect(str(rig.home(2) / "api.sock"))
                request = b""
                while not request.endswith(b"}"):
                    request += client.recv(4096)
                node.sendall(request)
                reply = node.recv(4096)
                if is_lost and loses_disk:
                    eventually(lambda: post.read_inbox(None).items)
                    lose_disk(rig, 2)
                client.sendall(b"" if is_lost else reply)
        assert sending.result().repeat or loses_disk
    assert sensor.status()["counters"]["accepted"] <= 1
    last = sensor.send(Outgoing(1, "last"))
    page = eventually(lambda: (page := post.read_inbox(None)) and last in [it.id for it in page.items] and page)
    assert sorted(entry.id for entry in page.items) == sorted([sending.result(), last])


def lose_disk(rig, node):
    rig.kill(node)
    for file in (rig.home(node) / "data").iterdir():
        file.unlink()
    rig.restart(node)


def test_a_stored_booking_or_key_names_one_message_and_no_other(rig):
    post, file = rig.enrol().start(1), rig.folder / "map"
    file.write_bytes(os.urandom(200_000))
    booking, file_booking = post.book(Outgoing(2, "climb", "task")).booking, post.book_file(2, file)
    for send in (
        lambda: post.send(Outgoing(2, "climb", "task", booking=booking)),
        lambda: post.send(Outgoing(2, "land", "task", key="k")),
        lambda: post.send_file(2, file, booking=file_booking),
    ):
        first, again = send(), send()
        assert (first.repeat, again.repeat, again) == (False, True, first)
    others = [Outgoing(2, "dive!", "task", booking=booking), Outgoing(2, "dive", "task", key="k")]
    refusals = post.send_batch([*others, Outgoing(9, "climb", "task")])
    assert [refusal.cause for refusal in refusals] == ["wrong_booking", "key_in_use", "unknown_node"]


def test_threads_that_task_one_device_lose_none_to_each_other(rig):
    post = rig.enrol().start(1)
    with ThreadPoolExecutor(8) as pool:
        ids = list(pool.map(lambda number: post.send(Outgoing(2, str(number), "task")), range(200)))
    device = rig.start(2)
    page = eventually(lambda: len((page := device.read_inbox(None)).items) >= 200 and page)
    assert sorted((int(entry.body), entry.id) for entry in page.items) == list(enumerate(ids))


def test_threads_that_task_a_device_that_is_away_do_not_use_up_its_bookings(rig):
    rig.enrol().start(1)
    post = Node(rig.home(1) / "api.sock", patience_s=0)
    with ThreadPoolExecutor(8) as pool:
        assert len(set(pool.map(lambda number: post.send(Outgoing(2, str(number), "task")), range(1500)))) == 1500


def test_following_resumes_at_the_entry_that_was_not_finished(rig):
    post, sensor = rig.enrol().start(1), rig.start(2)
    ids = sensor.send_batch([Outgoing(1, bytes([number])) for number in range(10)])
    eventually(lambda: len(post.read_inbox(None).items) == 10)
    bookmark = FileBookmark(rig.folder / "position")
    first = list(islice(post.follow_inbox(bookmark, most=3), 5))
    rig.kill(1)
    second = list(islice(rig.restart(1).follow_inbox(bookmark), 6))
    assert first[-1].id == second[0].id
    assert sorted(entry.id for entry in first + second[1:]) == sorted(ids)


def test_a_file_crosses_whole_and_its_receipt_follows_the_acknowledgement(rig):
    post, drone = rig.enrol().start(1), rig.start(3)
    photograph = os.urandom(2_500_000)
    (rig.folder / "photograph").write_bytes(photograph)
    sent = drone.send_file(1, rig.folder / "photograph", receipt=True, key="sector 7")
    assert drone.send_file(1, rig.folder / "photograph", receipt=True, key="sector 7") == sent
    entry, copy = next(post.follow_inbox(FileBookmark(rig.folder / "inbox"))), io.BytesIO()
    assert isinstance(entry, Message) and entry.body is None
    post.download(entry, copy)
    assert copy.getvalue() == photograph and drone.read_reports(None).items == []
    post.read_inbox(entry.next, most=0)
    report = next(drone.follow_reports(FileBookmark(rig.folder / "reports")))
    assert (report.id, report.outcome) == (sent, "delivered")


def test_a_batch_waits_for_room_and_says_which_messages_can_never_go(rig):
    sensor = rig.enrol().start(2)
    alerts = [Outgoing(1, "fire", "alert") for _ in range(32)]
    hasty = Node(rig.home(2) / "api.sock", patience_s=0).send_batch(alerts)
    assert isinstance(hasty[-1], Refused) and (hasty[-1].cause, hasty[-1].retry) == ("rate_limited", True)
    refusal, *ids = sensor.send_batch([Outgoing(1, "land", "task"), *alerts])
    assert (refusal.cause, refusal.retry) == ("not_an_issuer", False)
    assert ids[:30] == hasty[:30] and [int(one.rsplit("-")[-1]) for one in ids] == list(range(32))


def test_failures_say_what_went_wrong(rig):
    rig.enrol().start(1, "storage_bytes = 200000")
    address = f"127.0.0.1:{rig.console_port}"
    assert Node(address, token=rig.token + "\n").status()["node"] == 1
    with pytest.raises(Refused, match="token"):
        Node(address, token="wrong").status()
    (rig.folder / "large").write_bytes(bytes(20_000_000))
    with pytest.raises(Refused, match="larger than"):
        Node(address, token=rig.token).send_file(2, rig.folder / "large")
    with pytest.raises(Unreachable, match="absent.sock"):
        Node(rig.folder / "absent.sock", patience_s=0.1).status()


def test_the_example_sensor_is_heard_and_placed(rig):
    post = rig.enrol().start(1, "[post]")
    rig.start(3)
    example(rig, "sensor.py", 3, "--post=1", "--state=state", "--alert-above=-1", "--position", "38.25", "-122.5")
    entries = list(islice(post.follow_inbox(FileBookmark(rig.folder / "inbox")), 2))
    assert sorted(entry.class_ for entry in entries) == ["alert", "reading"]
    assert post.call("GET", "/v1/post/nodes/3")["geometry"]["coordinates"] == [-122.5, 38.25]


def test_the_example_runner_runs_each_task_once_in_order_and_owns_up_to_a_crash(rig):
    post = rig.enrol().start(1, "[post]")
    rig.start(3)
    device = "read task; echo $task >>ran; case $task in crash) kill -9 $PPID;; bad) echo no lens; exit 1;; esac"
    arguments = ["--record=record.db", "--", "sh", "-c", device]
    ids = post.send_batch([Outgoing(3, text, "task") for text in ("climb", "crash", "bad")])
    post.set_group("air/wing", [3])
    order = post.send_order("air/wing", "land", lifetime_s=600)
    example(rig, "task_runner.py", 3, *arguments).wait()
    example(rig, "task_runner.py", 3, *arguments)

    finished = (report for report in post.follow_reports(FileBookmark(rig.folder / "reports")) if report.result)
    assert {report.id: report.result for report in islice(finished, 4)} == {
        ids[0]: Result(True),
        ids[1]: Result(False, "interrupted; it may have run in part"),
        ids[2]: Result(False, "no lens"),
        order.ids[3]: Result(True),
    }
    assert (rig.folder / "ran").read_text().split() == ["climb", "crash", "bad", "land"]
    assert post.order(order.key).state == "done"
