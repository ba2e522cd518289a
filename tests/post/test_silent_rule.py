"""A `silent` rule is about when a sensor last sent a reading."""

import time

import pytest
from rig import eventually
from test_alarms import at_post

from embermesh import Outgoing


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rule counts from when the reading was taken")
def test_a_sensor_that_goes_on_sending_old_readings_is_not_silent(rig):
    post, sensor = rig.enrol().start(1, "[post]"), rig.start(2)
    assert at_post(rig, "add-rule", "silent 10s").returncode == 0
    for _ in range(60):
        sensor.send(Outgoing(1, "temp_c=20", age_s=900))
        eventually(lambda: post.status()["inbox_unread"])
        time.sleep(0.5)
        assert not post.alerts()
