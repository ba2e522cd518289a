"""Alerts for all posts, and readings for the best."""

import json
import os
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest
from rig import BINARY, await_growth, eventually
from test_client import example

from embermesh import Accepted, Alert, FileBookmark, Node, Outgoing, Refused

# The rig's hub is node 1, so here the sensor is in the middle.
MEMBERS = "1,sensor,,\n2,post,,\n3,post,,\n4,post,,\n"


def send(rig, *arguments):
    command = [BINARY, "send", "--socket", rig.home(1) / "api.sock", *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def destination(message_id):
    return int(message_id.split("-")[1])


def drain(post):
    page = post.read_inbox(None)
    post.read_inbox(page.next, most=0)
    return page.items


def await_nothing_owed(sensor, posts, received):
    def is_done():
        for number, post in posts.items():
            received.setdefault(number, []).extend(entry.body for entry in drain(post))
        return not any(backlog["messages"] for backlog in sensor.status()["owed"])

    eventually(is_done)


def test_the_example_sensor_alerts_and_reports_to_a_post_while_the_others_are_cut_off(rig):
    sensor, post = rig.enrol(MEMBERS).start(1), rig.start(4)
    eventually(lambda: sensor.status()["reachable_posts"])
    example(rig, "sensor.py", 1, "--state=state", "--alert-above=-1")
    entries = list(islice(post.follow_inbox(FileBookmark(rig.folder / "inbox")), 2))
    assert sorted(entry.class_ for entry in entries) == ["alert", "reading"]
    assert rig.start(2).read_inbox(None, wait_s=120).items[0].class_ == "alert"


def test_each_post_has_an_alert_once_however_it_is_sent_and_repeated(rig):
    sensor, posts, received = rig.enrol(MEMBERS).start(1), {post: rig.start(post) for post in (2, 3, 4)}, {}
    plain, booked = Alert("plain"), sensor.book_alert(Alert("booked"))
    by_command = ["--to=all_posts", "--booking", send(rig, "--to=all_posts", "--book", "command").stdout.strip()]
    by_call = {"text": "call", "lifetime_s": 600, "bookings": [*sensor.book_alert(Alert("call")).bookings.values()]}

    def send_all():
        ids = [
            *sensor.send_alert(plain).values(),
            *sensor.send_alert(Alert("booked", bookings=booked.bookings)).values(),
        ]
        ids += send(rig, *by_command, "command").stdout.split()
        return ids + [one["id"] for one in sensor.call("POST", "/v1/alerts", by_call)["posts"].values()]

    ids = send_all()
    keyed = sensor.send_alert(Alert("keyed", key="k"))
    assert list(keyed) == [2, 3, 4] and len(set(ids)) == 12 and send_all() == ids
    assert send(rig, "--to=all_posts", "--key=k", "keyed").stdout.split() == list(keyed.values())
    repeat = sensor.call("POST", "/v1/alerts", {"text": "keyed", "lifetime_s": 60, "key": "k"})["posts"]
    assert {int(post): one["id"] for post, one in repeat.items() if one["repeat"]} == keyed
    await_nothing_owed(sensor, posts, received)
    reports = islice(sensor.follow_reports(FileBookmark(rig.folder / "reports")), 15)
    assert {(one.id, one.outcome) for one in reports} == {(one, "delivered") for one in [*ids, *keyed.values()]}

    rig.kill(1)
    shutil.rmtree(rig.home(1) / "data")
    (rig.home(1) / "data").mkdir()
    (rig.home(1) / "data/lost").touch()
    rig.restart(1)
    assert send_all() == ids
    await_nothing_owed(sensor, posts, received)
    assert [sorted(bodies) for bodies in received.values()] == [
        [b"booked", b"call", b"command", b"keyed", b"plain"]
    ] * 3


def test_a_store_that_is_full_of_alerts_for_absent_posts_still_alerts_the_one_in_reach(rig):
    rig.enrol(MEMBERS).start(1, "storage_bytes = 128000")
    sensor, post = Node(rig.home(1) / "api.sock", patience_s=float("inf")), rig.start(4)
    eventually(lambda: sensor.status()["reachable_posts"])

    def alert_is_refused_in_part():
        answers = sensor.send_alert(Alert(bytes(2000)))
        assert isinstance(answers[4], Accepted)
        eventually(lambda: drain(post))
        eventually(lambda: sensor.trace(answers[4])["state"] == "delivered")
        return all(isinstance(answers[absent], Refused) and answers[absent].retry for absent in (2, 3))

    eventually(alert_is_refused_in_part)
    refused = send(rig, "--to=all_posts", "x" * 2000)
    assert refused.returncode == 75 and refused.stdout.startswith("1-4-alert-") and "for post 3" in refused.stderr


def test_every_interface_takes_the_best_post(rig):
    sensor, _post = rig.enrol(MEMBERS).start(1), rig.start(3)
    eventually(lambda: sensor.status()["reachable_posts"])
    (rig.folder / "file").write_bytes(bytes(100_000))
    ids = [
        sensor.send(Outgoing("best_post", "x")),
        sensor.send_file("best_post", rig.folder / "file"),
        sensor.call("POST", "/v1/messages", {"to": "best_post", "class": "reading", "lifetime_s": 9, "text": ""})["id"],
        send(rig, "--to=best_post", "x").stdout,
        json.loads(send(rig, "--to=best-post", "--json", "--file", rig.folder / "file").stdout)["id"],
    ]
    assert all(one.startswith("1-3-") for one in ids)
    assert sensor.call("GET", "/v1/posts") == {"all": [2, 3, 4], "best": 3}


def test_a_wrong_address_or_alert_is_refused_with_its_cause(rig):
    sensor = rig.enrol(MEMBERS).start(1)
    booking = sensor.book_alert(Alert("fire")).bookings[2]
    alert, message = {"text": "fire", "lifetime_s": 60}, {"class": "reading", "text": "x", "lifetime_s": 60}
    for path, body, cause in [
        ("alerts", alert | {"text": "x" * 2049}, "too_large"),
        ("alerts", alert | {"lifetime_s": 0}, "bad_lifetime"),
        ("alerts", alert | {"bookings": [booking, booking]}, "bad_request"),
        ("alerts", alert | {"bookings": [booking], "text": "smoke"}, "wrong_booking"),
        ("messages", message | {"to": 0}, "bad_request"),
        ("messages", message | {"to": "nearest"}, "bad_request"),
        ("messages", message | {"to": "best_post", "class": "task"}, "no_device"),
    ]:
        with pytest.raises(Refused) as refusal:
            sensor.call("POST", f"/v1/{path}", body)
        assert refusal.value.cause == cause
    assert "only an alert" in send(rig, "--to=all_posts", "--class=reading", "x").stderr
    assert sensor.status()["counters"]["accepted"] == 0


def test_alerts_and_readings_arrive_once_under_load_while_posts_hang_and_are_killed(rig):
    rig.enrol("1,truck,,\n2,post,,\n3,post,,\n4,post,,\n5,sensor,,\n6,sensor,,\n").start(1)
    posts, sensors = {n: rig.start(n, "[post]") for n in (2, 3, 4)}, [rig.start(5), rig.start(6)]
    alerts, readings, taken = [], [], {post: [] for post in posts}
    has_sent, has_read = threading.Event(), threading.Event()

    def send(sensor):
        while not has_sent.wait(0.1):
            readings.extend(sensor.send_batch([Outgoing("best_post", os.urandom(300)) for _ in range(40)]))

    def raise_alerts():
        while not has_sent.wait(0.6):
            text = f"fire {len(alerts)} " * 50
            answers = sensors[len(alerts) % 2].send_alert(Alert(text))
            alerts.append((answers, text.encode()))

    def take(post):
        position = None
        while not has_read.is_set():
            page = posts[post].read_inbox(position, wait_s=0.2)
            position = page.next
            taken[post].extend(page.items)

    def await_readings_elsewhere(post):
        eventually(lambda: readings and all(destination(one) != post for one in readings[-160:]))
        await_growth(readings, 400)

    with ThreadPoolExecutor(8) as pool:
        work = [*(pool.submit(send, one) for one in sensors), pool.submit(raise_alerts)]
        readers = [pool.submit(take, post) for post in posts]
        try:
            for is_killed in False, True, True:
                await_growth(readings, 400)
                best = destination(readings[-1])
                rig.nodes[best].send_signal(signal.SIGKILL if is_killed else signal.SIGSTOP)
                await_readings_elsewhere(best)
                for node in 1, 5:
                    rig.kill(node)
                    rig.restart(node)
                rig.restart(best) if is_killed else rig.nodes[best].send_signal(signal.SIGCONT)
            has_sent.set()
            for one in work:
                one.result()
            for index, sensor in enumerate(sensors):
                receipts = [(one, "delivered") for answers, _ in alerts[index::2] for one in answers.values()]
                reports = list(islice(sensor.follow_reports(FileBookmark(rig.folder / str(index))), len(receipts)))
                assert sorted((one.id, one.outcome) for one in reports) == sorted(receipts)
                sensor.read_reports(reports[-1].next, most=0)
            eventually(lambda: not any(owed["messages"] for one in sensors for owed in one.status()["owed"]))
        finally:
            has_sent.set()
            has_read.set()
        for one in readers:
            one.result()

    assert all(isinstance(one, Accepted) for one in readings)
    for post, entries in taken.items():
        raised = sorted((answers[post], text) for answers, text in alerts)
        assert sorted((one.id, one.body) for one in entries if one.class_ == "alert") == raised
        assert sorted(one["id"] for one in posts[post].alerts(most=10_000)) == [one for one, _ in raised]
        chosen = sorted(one for one in readings if destination(one) == post)
        assert sorted(one.id for one in entries if one.class_ == "reading") == chosen
    bodies = [one.body for entries in taken.values() for one in entries if one.class_ == "reading"]
    assert len(set(bodies)) == len(bodies)
    print(f"{len(readings)} readings and {len(alerts)} alerts")
