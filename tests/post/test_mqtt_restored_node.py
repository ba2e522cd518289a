"""The MQTT bridge when only its node's disk goes back to an older state."""

import shutil

import test_mqtt
from rig import eventually
from test_mqtt import subscribe_only_to

from embermesh import Outgoing

broker = test_mqtt.broker


def test_an_alert_that_passed_a_waiting_reading_is_not_published_again(rig, broker):
    subscribe_only_to(broker, "embermesh/1/bulk/#")
    post, sensor = broker.start_post(may_send=False), rig.start(2)
    sensor.send(Outgoing(1, "smoke=4"))
    eventually(lambda: post.status()["inbox_unread"] == 1)
    sensor.send(Outgoing(1, "fire", "alert", receipt=True))
    eventually(lambda: post.status()["inbox_unread"] == 2)
    rig.kill(1)
    shutil.copytree(rig.home(1) / "data", rig.folder / "backup")
    rig.restart(1)
    broker.client.subscribe("embermesh/1/alert/#", qos=1)
    eventually(lambda: sensor.read_reports(None).items)
    sensor.send(Outgoing(1, "flames", "alert", receipt=True))
    eventually(lambda: len(sensor.read_reports(None).items) == 2)
    rig.kill(1)
    shutil.rmtree(rig.home(1) / "data")
    shutil.copytree(rig.folder / "backup", rig.home(1) / "data")
    post = rig.restart(1)
    broker.client.subscribe("embermesh/1/reading/#", qos=1)
    eventually(lambda: broker.on("reading/2") and post.status()["inbox_unread"] == 0)
    assert len(broker.on("alert/2")) == 2
