import pytest
from rig import eventually

from embermesh import Node, Outgoing, Refused


def test_a_second_application_can_watch_and_takes_over_only_on_purpose(rig):
    rig.enrol().start(1)
    sensor = rig.start(2)
    first, second = (Node(rig.home(1) / "api.sock", reader=name) for name in ["first", "second"])
    position, after = first.read_inbox(None).next, second.watch_inbox(None).next
    sent = sensor.send(Outgoing(1, "smoke", receipt=True))
    page = first.read_inbox(position, wait_s=60)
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
