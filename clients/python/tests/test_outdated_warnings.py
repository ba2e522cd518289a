"""An issuer that is restored from a copy warns of its old messages, but never among the reports that a final one has ended."""

import shutil

from rig import eventually

from embermesh import FileBookmark, Outgoing


def test_a_warning_from_an_old_disk_stands_apart_from_the_reports(rig):
    post, data, copy = rig.enrol().start(1), rig.home(1) / "data", rig.folder / "copy"
    bookmark = FileBookmark(rig.folder / "reports")
    task = post.send(Outgoing(2, "task", "task", lifetime_s=20))
    rig.kill(1)
    shutil.copytree(data, copy)
    post, sensor = rig.restart(1), rig.start(2)
    inbox = eventually(lambda: (page := sensor.read_inbox(None, wait_s=5)).items and page)
    sensor.read_inbox(inbox.next)
    read = eventually(lambda: (page := post.read_reports(None, wait_s=5)).items and page)
    assert [(it.id, it.outcome) for it in read.items] == [(task, "delivered")]
    bookmark.save(read.next)

    rig.kill(2)
    rig.kill(1)
    shutil.rmtree(data)
    shutil.copytree(copy, data)
    post = rig.restart(1)
    page = eventually(lambda: (page := post.read_reports(read.next, wait_s=5)).may_be_outdated and page)
    assert ([(it.id, it.outcome) for it in page.may_be_outdated], page.items) == ([(task, "overdue")], [])

    new, warnings = post.send(Outgoing(2, "new", "task", lifetime_s=5)), []
    assert next(post.follow_reports(bookmark, on_outdated=warnings.append)).id == new
    assert [it.id for it in warnings] == [task]
