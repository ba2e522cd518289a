"""How `follow_inbox` divides a device's inbox into pages, and when it asks for one again."""

import threading
import time

from rig import eventually

from embermesh import FileBookmark, Message, Outgoing, Skipped
from embermesh.transport import Transport


def test_a_device_reads_readings_in_pages_and_each_task_alone(rig, monkeypatch):
    post, drone = rig.enrol().start(1), rig.start(3)
    classes = []
    for class_, count in ("reading", 20), ("task", 2), ("reading", 10):
        classes.extend([class_] * count)
        post.send_batch([Outgoing(3, str(number), class_) for number in range(count)])
        eventually(lambda: drone.read_inbox(None, most=0) and drone.status()["inbox_unread"] == len(classes))
    pages, read_inbox = [], drone.read_inbox

    def read_and_note(*args, **options):
        page = read_inbox(*args, **options)
        pages.append([entry.class_ for entry in page.items])
        return page

    monkeypatch.setattr(drone, "read_inbox", read_and_note)
    entries = drone.follow_inbox(FileBookmark(rig.folder / "position"))
    assert [next(entries).class_ for _ in classes] == classes
    assert all(page == ["task"] for page in pages if "task" in page)
    assert len([page for page in pages if page]) <= 6


def test_a_task_that_ends_while_its_page_waits_for_a_paused_reader_comes_as_skipped(rig, monkeypatch):
    def call_and_pause(*args):
        reply = call(*args)
        if b'"lifetime_s":10' in reply:
            time.sleep(11)
        return reply

    post, drone, call = rig.enrol().start(1), rig.start(3), Transport.call
    task = post.send(Outgoing(3, "drop", "task", lifetime_s=10))
    monkeypatch.setattr(Transport, "call", call_and_pause)
    entry = next(drone.follow_inbox(FileBookmark(rig.folder / "position")))
    assert (type(entry), entry.id) == (Skipped, task)


def test_a_task_that_comes_after_a_wait_longer_than_its_lifetime_is_handed_over_from_its_first_page(rig, monkeypatch):
    def call_and_cancel(*args):
        reply = call(*args)
        if b'"lifetime_s":5' in reply and tasks:
            post.cancel(tasks.pop())
            time.sleep(1)
        return reply

    post, drone, call, tasks = rig.enrol().start(1), rig.start(3), Transport.call, []
    position = drone.read_inbox(None).next
    # With no record, the read that waits would get an empty page.
    drone.call("POST", "/v1/record", {"covers_s": None, "had": {}, "skipped": {}, "last_tasks": []})
    monkeypatch.setattr(Transport, "call", call_and_cancel)
    threading.Timer(6, lambda: tasks.append(post.send(Outgoing(3, "drop", "task", lifetime_s=5)))).start()
    assert [type(entry) for entry in drone.read_inbox(position, wait_s=20).items] == [Message]
