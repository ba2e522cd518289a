"""What a revocation takes out of the inbox can still be had on purpose."""

import io
import random

import pytest
from rig import eventually

from embermesh import Outgoing, Refused


def test_a_revoked_sensors_unread_messages_are_listed_read_and_dropped(rig):
    post, sensor = rig.enrol().start(1), rig.start(2)
    photo = random.Random(1).randbytes(102_400)
    (rig.folder / "photo").write_bytes(photo)
    reading = sensor.send(Outgoing(1, "smoke=41"))
    rig.run("send", "--socket", rig.home(2) / "api.sock", "--to", "1", "--file", "photo")
    eventually(lambda: post.status()["store_use"]["inbox"] > len(photo) and sensor.status()["on_one_disk"] == 0)
    rig.run("revoke", "fleet", "2")
    rig.run("publish", "--socket", rig.home(1) / "api.sock", "fleet/decrees/revoke-2-0")

    small, large = sorted(post.quarantine(), key=lambda one: one.size)
    assert (small.id, small.source, small.body, large.body) == (reading, 2, b"smoke=41", None)
    post.download(large, saved := io.BytesIO())
    assert saved.getvalue() == photo
    with pytest.raises(Refused, match="not a name from the quarantine"):
        post.drop_quarantined([small.id])
    post.drop_quarantined([large.name])
    assert [one.id for one in post.quarantine()] == [reading]
