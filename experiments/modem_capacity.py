"""Finds how many sensors one post carries on a modem, for the table in docs/radios.md.

    python experiments/modem_capacity.py BINARY GROUND RATE_BPS OVERHEAD_US DUTY_CYCLE SECONDS SENSORS...

On a `grid` the sensors stand within about two hops of their post. In a `camp` they all hear each other, and in a `bowl` they
hear only the post. Each sends 16 random bytes every 30 s, which is as long as a packed weather reading. The figures leave out
the first half of the run.
"""

import csv
import itertools
import math
import random
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path

EVERY_S = 30


def write(path: Path, head: str, rows: Iterable[Iterable[object]]) -> None:
    path.write_text("\n".join([head, *(",".join(map(str, row)) for row in rows)]) + "\n")


def write_workload(folder: Path, ground: str, radio: str, seconds: int, sensors: int) -> None:
    dice, end_s = random.Random(sensors), seconds + 2 * EVERY_S
    places = sorted(itertools.product(range(-30, 31), repeat=2), key=lambda place: math.hypot(*place))[: sensors + 1]
    reach = {"grid": max(1.5, 0.6 * math.hypot(*places[-1])), "camp": math.inf, "bowl": 0}[ground]
    contacts = [
        (0, end_s, a, b, "field", 0.05)
        for (a, here), (b, there) in itertools.combinations(enumerate(places, 1), 2)
        if math.dist(here, there) <= reach or (ground, a) == ("bowl", 1)
    ]
    numbers = range(2, sensors + 2)
    nodes = [(1, "post", "field", 10**9), *((node, "sensor", "field", 4 * 10**6) for node in numbers)]
    count = seconds // EVERY_S
    traffic = sorted((dice.uniform(0, EVERY_S), node, 1, "reading", 16, 86400, count, EVERY_S) for node in numbers)
    modem = "delay_ms = 20\nmtu = 240\nshared = true\ncollisions = true\nloss_by_length = true\n"
    (folder / "workload.toml").write_text(f"seed = 1\nduration_s = {end_s}\n[radios.field]\n{modem}{radio}")
    write(folder / "nodes.csv", "node,role,radios,storage_bytes", nodes)
    write(folder / "contacts.csv", "start_s,end_s,a,b,radio,loss", contacts)
    write(folder / "traffic.csv", "at_s,from,to,kind,bytes,lifetime_s,count,every_s", traffic)
    write(folder / "faults.csv", "at_s,node,fault,for_s,value", [])


def p99_s(binary: str, ground: str, radio: str, seconds: int, sensors: int) -> float:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_workload(folder, ground, radio, seconds, sensors)
        command = [binary, "sim", name, "--out", f"{name}/run", "--jobs", "1"]
        subprocess.run(command, check=False, stdout=subprocess.DEVNULL)
        events = list(csv.DictReader((folder / "run" / "events.csv").read_text().splitlines()))
    accepted, delivered = (
        {row["msg"]: float(row["t_s"]) for row in events if row["event"] == kind} for kind in ("accepted", "delivered")
    )
    waits = sorted(delivered.get(message, math.inf) - at_s for message, at_s in accepted.items() if at_s > seconds / 2)
    return waits[len(waits) * 99 // 100]


def main() -> None:
    binary, ground, rate_bps, overhead_us, duty_cycle, seconds, *sizes = sys.argv[1:]
    radio = f"rate_bps = {rate_bps}\noverhead_us = {overhead_us}\nduty_cycle = {duty_cycle}\n"
    for size in sizes:
        print(f"{size} sensors: {p99_s(binary, ground, radio, int(seconds), int(size)):.1f} s", flush=True)


if __name__ == "__main__":
    main()
