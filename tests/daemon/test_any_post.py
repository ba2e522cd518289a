"""Messages for any post, on real nodes."""

import json
import os
import shutil

import pytest
from rig import BINARY, eventually
from test_mixed_fleet import POST, SENSOR, TRUCK, Line

from embermesh import Alert, Node, Outgoing, Refused

# The rig's hub is node 1, so it relays between the sensor and the posts.
MEMBERS = "1,sensor,,\n2,post,,\n3,post,,\n4,sensor,,\n"


def command(rig, node, name, *arguments):
    return rig.run(name, "--socket", rig.home(node) / "api.sock", *arguments).decode().strip()


def receive(post, count):
    """Returns the bodies by id, and acknowledges them."""
    messages, position = [], None

    def has_all():
        nonlocal position
        page = post.read_inbox(position)
        position = page.next
        messages.extend((message.id, message.body) for message in page.items)
        return len(messages) >= count and not page.items

    eventually(has_all)
    assert len(dict(messages)) == len(messages)
    return dict(messages)


def owes(node):
    return sum(kind["messages"] for kind in node.status()["owed"] if kind["class"] != "control")


def test_what_any_interface_sent_reaches_another_post_after_its_first_choice_and_its_source_have_burnt(rig):
    relay, first, sensor = rig.enrol(MEMBERS).start(1), rig.start(2), rig.start(4)
    (rig.folder / "file").write_bytes(file := b"north ridge" + os.urandom(60_000))
    by_call = {"to": "any_post", "class": "alert", "lifetime_s": 900, "text": "flames"}
    sent = {
        sensor.send(Outgoing("any_post", "north ridge")): b"north ridge",
        sensor.send_file("any_post", rig.folder / "file"): file,
        sensor.call("POST", "/v1/messages", by_call)["id"]: b"flames",
        command(rig, 4, "send", "--to=any_post", "41 C"): b"41 C",
        json.loads(command(rig, 4, "send", "--to=any-post", "--json", "--file=file"))["id"]: file,
    }
    assert all(one.startswith("4-0-") for one in sent)
    eventually(lambda: all(first.call("GET", f"/v1/messages/{one}")["state"] == "arrived" for one in sent))
    assert not any(b"north ridge" in path.read_bytes() for path in (rig.home(1) / "data").iterdir())
    rig.kill(2)
    rig.kill(4)
    assert receive(rig.start(3), len(sent)) == sent
    eventually(lambda: owes(relay) == 0)


def test_a_post_that_lacks_the_new_joint_key_cannot_read_what_is_sent_after_a_rotation(rig):
    rig.enrol(MEMBERS).start(1)
    sensor, captured = rig.start(4), (rig.home(2) / "credentials").read_bytes()
    sent = {sensor.send(Outgoing("any_post", "before")): b"before"}
    rig.run("rotate", "fleet", "any_post")
    (rig.home(2) / "credentials").write_bytes(captured)
    command(rig, 4, "publish", "fleet/decrees/announce-0-1", "fleet/decrees/revoke-0-0")
    rig.kill(4)
    source = rig.restart(4)
    sent[source.send(Outgoing("any_post", "after"))] = b"after"
    outdated = rig.start(2)
    eventually(lambda: source.status()["seals_refused_by"])
    assert not outdated.read_inbox(None).items
    assert not outdated.status()["counters"]["rejected"]
    rig.kill(2)
    rig.kill(4)
    rig.restart(4)
    assert receive(rig.start(3), 2) == sent
    eventually(lambda: owes(sensor) == 0)


def test_an_old_fleet_gets_a_joint_key_and_its_old_relay_carries_the_messages_and_receipts(rig, last_release):
    line = Line(rig, last_release)
    line.start(SENSOR, BINARY)
    sensor = line.clients[SENSOR]
    with pytest.raises(Refused) as refusal:
        sensor.send(Outgoing("any_post", "too soon"))
    assert (refusal.value.cause, refusal.value.retry) == ("no_joint_key", False)
    rig.run("rotate", "fleet", "any_post")
    line.start(POST, BINARY)
    line.clients[POST].status()
    command(rig, POST, "publish", "fleet/decrees/announce-0-0")
    eventually(lambda: not isinstance(sensor.send_batch([Outgoing("any_post", "first")])[0], Refused))
    bodies = {"reading": line.reading(), "alert": b"flames", "bulk": b"north ridge" + os.urandom(20_000)}
    sent = {sensor.send(Outgoing("any_post", body, kind)): body for kind, body in bodies.items()}
    assert sent.items() < receive(line.clients[POST], 4).items()
    eventually(lambda: not any(line.owes(node) for node in line.clients))
    assert not line.stores_plain_text(TRUCK)


def test_a_sensor_that_had_the_joint_key_from_a_decree_answers_a_retry_after_it_has_lost_its_disk(rig):
    rig.found_as_of_0_4_0().enrol_more("1,post,,\n2,sensor,,\n").run("rotate", "fleet", "any_post")
    post, sensor = rig.start(1, "[post]"), rig.start(2)
    command(rig, 1, "publish", "fleet/decrees/announce-0-0")
    eventually(lambda: not isinstance(sensor.send_batch([Outgoing("any_post", "first")])[0], Refused))
    receive(post, 1)
    rig.kill(1)
    booked = sensor.book(Outgoing("any_post", "smoke=41"))
    rig.kill(2)
    shutil.rmtree(rig.home(2) / "data")
    (rig.home(2) / "data").mkdir()
    (rig.home(2) / "data/lost").touch()
    for _ in range(3):
        rig.restart(2)
        Node(rig.home(2) / "api.sock", patience_s=0).send_batch([booked])
        assert rig.nodes[2].poll() is None
        rig.kill(2)
    post, sensor = rig.restart(1), rig.restart(2)
    eventually(lambda: not isinstance(sensor.send_batch([booked])[0], Refused))
    retried = sensor.send(booked)
    eventually(lambda: retried in [message.id for message in post.read_inbox(None).items] + post.doubts())


def test_a_post_that_is_added_later_announces_itself_to_the_sources_that_it_serves(rig):
    sensor = rig.enrol(MEMBERS).start(1)
    post = rig.enrol_more("5,post,,\n").start(5)
    eventually(lambda: 5 in sensor.send_alert(Alert("flames")))
    assert b"flames" in receive(post, 1).values()
