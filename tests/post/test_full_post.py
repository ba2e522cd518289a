"""A post that is full of unread readings judges the live ones that it has to refuse."""

import os
import time

import pytest
from rig import eventually
from test_alarms import at_post

from embermesh import Outgoing

FLEET = "1,post,,\n2,sensor,,\n3,sensor,,\n"


def reading(temp_c, size=300):
    return Outgoing(1, f"temp_c={temp_c} raw=x{os.urandom(size // 2).hex()}", lifetime_s=86_400)


def is_judged(post, sensor, node, size):
    sensor.send(reading(300, size))
    time.sleep(1)
    return any(alert["node"] == node for alert in post.alerts())


@pytest.fixture
def full_post(rig):
    """It has judged a small reading that it had to refuse."""
    post = rig.enrol(FLEET).start(1, "storage_bytes = 200000\n[post]")
    assert at_post(rig, "add-rule", "temp_c > 60").returncode == 0
    busy = rig.start(2)
    busy.send_batch([reading(20) for _ in range(900)])
    eventually(lambda: (status := post.status())["store_free_bytes"] < 0.15 * status["store_capacity_bytes"])
    eventually(lambda: is_judged(post, busy, 2, 300))
    return post


def test_a_small_hot_reading_raises_an_alert(full_post):
    assert [alert["body"]["text"] for alert in full_post.alerts()] == ["temp_c is 300 (rule: temp_c > 60)"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks only at a message of one piece")
def test_a_hot_reading_of_over_2_kib_raises_an_alert(rig, full_post):
    sensor = rig.start(3)
    assert any(is_judged(full_post, sensor, 3, 20_000) for _ in range(15))
