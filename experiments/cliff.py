"""Shows whether the mesh has a cliff, on one shared 250 kbit/s channel.

It plots goodput and the tasks' wait against offered load, and control's share of the channel against the crowd.
"""

import argparse
import csv
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from matplotlib.figure import Figure

RATE_BPS = 250_000
READING_BYTES = 300
# What the channel could carry over one hop if it held nothing but readings.
READINGS_A_SECOND = RATE_BPS / 8 / READING_BYTES
LOADS = [0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 1, 2, 5, 10]
CROWDS = [2, 5, 10, 20, 50, 100, 200]
# Goodput and waits are taken between these times, once the mesh has formed.
FROM_S, UNTIL_S = 60, 240
RADIO = f"""
[radios.field]
rate_bps = {RATE_BPS}
delay_ms = 10
mtu = 1200
range_m = 330
loss = 0.02
shared = true
overhead_us = 1000
loss_by_length = true

[[nodes]]
role = "post"
at = [0, 0]
"""
# The side of a square of 48 sensors around the post.
LAYOUTS_M = {"one hop": 200, "up to three hops": 1400}


@dataclass(frozen=True)
class Player:
    binary: Path
    out: Path
    seed: int

    def play(self, name: str, scenario: str) -> Path:
        folder = self.out / name
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "scenario.toml").write_text(f"seed = {self.seed}\n{scenario}")
        command: list[str | Path] = [self.binary, "sim", folder / "scenario.toml"]
        command += ["--out", folder, "--jobs", "1", "--kinds"]
        # An overload breaks the 30 s promise, which fails the command.
        said = subprocess.run(command, capture_output=True, text=True, check=False)
        if not (folder / "summary.json").exists():
            raise RuntimeError(said.stderr)
        return folder

    def under_load(self, side_m: int, load: float) -> tuple[float, float]:
        """Readings delivered a second, and the tasks' p99 wait in seconds."""
        half_m = side_m // 2
        folder = self.play(
            f"load-{side_m}-{load}",
            f"""duration_s = {UNTIL_S + 30}
capacity_bound = true
{RADIO}
[areas]
field = {{ from = [{-half_m}, {-half_m}], to = [{half_m}, {half_m}] }}
[[nodes]]
role = "sensor"
count = 48
grid = "field"
storage_bytes = 64_000_000
[[traffic]]
kind = "reading"
from = "sensor"
to = "post"
bytes = {READING_BYTES}
lifetime_s = 86_400
every_s = {48 / (load * READINGS_A_SECOND)}
[[traffic]]
kind = "task"
from = "post"
to = "sensor"
bytes = 120
lifetime_s = 3600
per_hour = 2000
from_s = {FROM_S}
until_s = {UNTIL_S}
""",
        )
        with (folder / "events.csv").open() as events:
            readings = sum(
                row["event"] == "delivered" and row["node"] == "1" and FROM_S <= float(row["t_s"]) < UNTIL_S
                for row in csv.DictReader(events)
            )
        summary = json.loads((folder / "summary.json").read_text())
        return readings / (UNTIL_S - FROM_S), summary["kinds"]["task"]["wait_s"]["p99"]

    def control_share(self, crowd: int) -> float:
        """Of the channel's time, from the moment that all are switched on, with nothing to send."""
        groups = [("truck", crowd * 2 // 5), ("sensor", crowd - 1 - crowd * 2 // 5)]
        nodes = "".join(
            f'[[nodes]]\nrole = "{role}"\ncount = {count}\nscatter = "camp"\n' for role, count in groups if count
        )
        areas = "[areas]\ncamp = { centre = [0, 0], radius_m = 100 }\n"
        folder = self.play(f"crowd-{crowd}", f"duration_s = 600\n{RADIO}{areas}{nodes}")
        with (folder / "kinds.csv").open() as kinds:
            return sum(float(row["airtime_s"]) for row in csv.DictReader(kinds)) / 600


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int)
    args = parser.parse_args()
    player = Player(args.binary, args.out, args.seed)

    figure = Figure(figsize=(12, 3.6), layout="constrained")
    goodput, wait, control = figure.subplots(1, 3)
    with ThreadPoolExecutor(args.jobs) as pool:
        shares = pool.map(player.control_share, CROWDS)
        for layout, side_m in LAYOUTS_M.items():
            results = list(pool.map(player.under_load, [side_m] * len(LOADS), LOADS))
            for load, (readings, task_s) in zip(LOADS, results):
                print(f"{layout}, load {load}: {readings:.1f}/s, tasks {task_s:.2f} s")
            goodput.plot(LOADS, [one[0] for one in results], "o-", label=layout)
            wait.plot(LOADS, [one[1] for one in results], "o-", label=layout)
        percents = [100 * share for share in shares]
    for crowd, percent in zip(CROWDS, percents):
        print(f"crowd {crowd}: {percent:.1f}%")
    control.plot(CROWDS, percents, "o-")

    offered = "offered load, as a multiple of the channel's rate"
    goodput.set(xlabel=offered, ylabel="readings delivered a second")
    wait.set(xlabel=offered, ylabel="tasks' p99 wait, s")
    control.set(xlabel="nodes in earshot", ylabel="control, % of the channel")
    for axes in (goodput, wait, control):
        axes.set(xscale="log", ylim=(0, None))
        axes.grid(alpha=0.3)
    goodput.legend()
    figure.savefig(args.out / "cliff.png", dpi=90)


if __name__ == "__main__":
    main()
