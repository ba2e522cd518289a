import pytest
from rig import eventually, next_entries

from embermesh import Node, Outgoing, Refused


def test_a_second_application_can_watch_and_takes_over_only_on_purpose(rig):
    rig.enrol().start(1)
    sensor = rig.start(2)
    first, second = (Node(rig.home(1) / "api.sock", reader=name) for name in ["first", "second"])
    position, after = first.read_inbox(None).next, second.watch_inbox(None).next
    sent = sensor.send(Outgoing(1, "smoke", receipt=True))
    page = next_entries(first, position)
    first.read_inbox(page.next, most=0)

    view = second.watch_inbox(after)
    assert ([(entry.id, entry.body) for entry in view.items], view.missed) == ([(sent, b"smoke")], 0)
    assert eventually(lambda: sensor.watch_reports(None).items)[0].outcome == "delivered"
    with pytest.raises(Refused, match="first"):
        second.read_inbox(None)
    second.take_over("inbox", None)
    with pytest.raises(Refused, match="second"):
        first.read_inbox(page.next)
    second.resign()
    assert first.read_inbox(page.next).items == []


@pytest.mark.parametrize(("skipped", "outcome"), [(None, "delivered"), ("false", "delivered"), ("true", "in_doubt")])
def test_a_call_by_id_says_whether_it_names_messages_or_skips(rig, skipped, outcome):
    post, sensor = rig.enrol().start(1), rig.start(2)
    position = sensor.read_inbox(None, most=0, wait_s=0.01).next
    _, task = post.send_batch([Outgoing(2, body, "task") for body in ("climb", "land")])
    eventually(lambda: len(sensor.read_inbox(position).items) == 2)
    sensor.call("POST", "/v1/inbox/acknowledge", {"ids": [task]}, skipped=skipped)
    sensor.read_inbox(sensor.read_inbox(position, most=0).next, most=0)
    reports = eventually(lambda: post.read_reports(None).items)
    assert [(report.id, report.outcome) for report in reports] == [(task, outcome)]
