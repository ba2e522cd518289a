"""How `follow_inbox` divides a device's inbox into pages."""

from rig import eventually

from embermesh import FileBookmark, Outgoing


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
