"""Two nodes that share a metered radio and a modem."""

import random
import socket
import time

from modems import SerialMock
from rig import eventually, free_port
from test_kiss import channel  # noqa: F401

from embermesh import Outgoing

ALERTS = 10


def test_alerts_arrive_in_time_beside_a_modem_whose_duty_cycle_is_spent(rig, channel):  # noqa: F811
    rig.enrol()
    addresses = {node: f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}" for node in (1, 2)}
    for node, address in addresses.items():
        (rig.home(node) / "node.toml").write_text(
            "[radios.satellite]\nmtu = 1200\nrate_bps = 1000000\nmetered = true\n"
            f"bind = '{address}'\npeers = ['{addresses[3 - node]}']\n"
            "[radios.lora]\nmtu = 240\nrate_bps = 5470\noverhead_us = 20000\nduty_cycle = 0.01\n"
            f"kiss = '{SerialMock(channel, rig.folder).address}'\n"
        )
    post, sensor = map(rig.restart, addresses)
    eventually(lambda: any(one["met_s_ago"] > 10 for one in sensor.status()["neighbours"]))

    sensor.send_batch([Outgoing(1, random.Random(seed).randbytes(200), "alert") for seed in range(ALERTS)])
    due = time.monotonic() + 30
    eventually(lambda: len(post.read_inbox(None).items) == ALERTS or time.monotonic() > due)
    if (arrived := len(post.read_inbox(None).items)) < ALERTS:
        raise TimeoutError(f"{arrived} of {ALERTS} alerts arrived in 30 s")
