"""The history has every reading that the application has had, however slow its disk, and holds up no alert."""

import contextlib
import fcntl
import signal
import subprocess
import threading
from pathlib import Path

import pytest
import test_mqtt
from rig import eventually
from test_mqtt import troubles
from test_mqtt_expiry import end_of

from embermesh import Outgoing

broker = test_mqtt.broker

READINGS = 6000


@contextlib.contextmanager
def stalled(path):
    """Whoever opens the file meanwhile has to wait, for up to the system's 45 s."""
    former = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with open(path, "r+") as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield
    signal.signal(signal.SIGIO, former)


@pytest.fixture
def history_file(rig):
    """Its post has a store that holds a part of the readings, and is stopped."""
    path = rig.enrol().home(1) / "post" / "history" / "readings.sqlite"
    rig.start(1, "storage_bytes = 300000\n[post]")
    eventually(path.exists)
    rig.kill(1)
    return path


def read_until(post, is_enough):
    entries = []

    def read():
        position = None
        while not is_enough(entries):
            page = post.read_inbox(position, wait_s=1)
            position = page.next
            entries.extend(page.items)

    threading.Thread(target=read, daemon=True).start()
    return entries


def send_readings(sensor):
    for first in range(0, READINGS, 1000):
        sensor.send_batch([Outgoing(1, f"n={n}") for n in range(first, first + 1000)])


def test_readings_wait_for_a_slow_history_which_then_has_them_all(rig, history_file):
    with stalled(history_file):
        post = rig.restart(1)
        send_readings(rig.start(2))
        entries = read_until(post, lambda entries: len(entries) == READINGS)
        eventually(lambda: len(entries) == READINGS or any(it["for_s"] > 5 for it in post.status()["faults"]))
    eventually(lambda: len(entries) == READINGS)
    eventually(lambda: sum(point["count"] for point in post.history(2, "n")) == READINGS)
    eventually(lambda: not post.status()["faults"])


def test_an_alert_reaches_the_application_while_the_history_is_stalled(rig, history_file):
    with stalled(history_file):
        post = rig.restart(1)
        eventually(lambda: post.status()["faults"])
        sensor = rig.start(2)
        sensor.send(Outgoing(1, "n=1"))
        entries = read_until(post, lambda entries: len(entries) == 2)
        eventually(lambda: entries)
        alert = sensor.send(Outgoing(1, "fire", "alert"))
        eventually(lambda: entries[-1].id == alert)


@pytest.mark.parametrize("reader", ["application", "bridge"])
def test_alerts_get_their_receipts_one_after_another_while_the_history_hangs(rig, broker, reader):
    library, hung = rig.folder / "hung.so", rig.folder / "hung"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("hung.c")], check=True)
    history = (rig.home(1) / "post" / "history").resolve()
    rig.environment |= {"LD_PRELOAD": str(library), "HUNG_FOLDER": f"{history}/", "HUNG_WHILE": str(hung)}
    rig.secret(1, "password", "two words")
    bridge = f"[post.mqtt]\nbroker = '127.0.0.1:{broker.port}'\nusername = 'post'\npassword_file = 'password'"
    post = rig.start(1, "storage_bytes = 300000\n" + (bridge if reader == "bridge" else "[post]"))
    sensor = rig.start(2)
    over = threading.Event()
    if reader == "application":
        read_until(post, lambda _: over.is_set())
    assert end_of(sensor, sensor.send(Outgoing(1, "n=0", receipt=True))) == ["delivered"]
    eventually(lambda: post.history(2, "n"))
    hung.touch()
    try:
        send_readings(sensor)
        eventually(lambda: "very slow" in troubles(post))
        for number in range(3):
            assert end_of(sensor, sensor.send(Outgoing(1, f"fire {number}", "alert", receipt=True))) == ["delivered"]
    finally:
        over.set()
        hung.unlink()
