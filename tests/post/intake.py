"""Times a real post on one core, with history and a rule: `pytest -s tests/post/intake.py`. It is not in the suite."""

import json
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import eventually

from embermesh import Outgoing

SENSORS, EACH_A_SECOND, SECONDS = range(2, 16), 95, 60


def reading(dice):
    return Outgoing(1, json.dumps({f"measurement_{n}": round(dice.gauss(40 * n, 2), 1) for n in range(13)}))


def cpu_s(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def test_intake(rig):
    post = rig.enrol("1,post,,\n" + "".join(f"{node},sensor,,\n" for node in SENSORS)).start(1, "[post]")
    sensors, pid = [rig.start(node) for node in SENSORS], rig.nodes[1].pid
    for thread in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread), {max(os.sched_getaffinity(0))})
    post.call("PUT", "/v1/post/rules/measurement_1%3E60")
    eventually(lambda: all(sensor.status()["reachable_posts"] for sensor in sensors))
    started, cpu_before_s, total = time.monotonic(), cpu_s(pid), len(SENSORS) * EACH_A_SECOND * SECONDS

    def send(sensor):
        dice = random.Random(sensors.index(sensor))
        for tick in range(5 * SECONDS):
            time.sleep(max(0, started + (tick + dice.random()) / 5 - time.monotonic()))
            sensor.send_batch([reading(dice) for _ in range(EACH_A_SECOND // 5)])

    with ThreadPoolExecutor(len(sensors)) as pool:
        sending, position, taken = pool.map(send, sensors), None, 0
        while taken < total and time.monotonic() < started + 3 * SECONDS:
            page = post.read_inbox(position, wait_s=1)
            position, taken = page.next, taken + len(page.items)
        list(sending)
    took_s, busy_s = time.monotonic() - started, cpu_s(pid) - cpu_before_s
    eventually(lambda: sum(len(post.history(node, "measurement_0")) for node in SENSORS) == total)
    print(f"\n{taken / took_s:.0f} readings a second, in {100 * busy_s / took_s:.0f}% of one core; none is missing")
