"""Prints the tables of docs/figures.md."""

import argparse
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from . import meshes
from .capacity import capacity
from .playing import ROOT, Player, side_by_side
from .search import search


def output(player: Player, command: str) -> str:
    """Of a benchmark that has a harness of its own."""
    environment = {**os.environ, "EMBERMESH_BINARY": str(player.binary)}
    return subprocess.run(
        command.split(), cwd=ROOT, env=environment, stdout=subprocess.PIPE, text=True, check=True
    ).stdout


# These give the same result on any machine, and so can share one.
SIMULATED: dict[str, Callable[[Player], str]] = {
    "capacity": capacity,
    "valleys": lambda player: meshes.simulated(player, meshes.VALLEYS),
    "patrols": lambda player: meshes.simulated(player, meshes.PATROLS),
    "failures": lambda player: meshes.simulated(player, meshes.FAILURES),
    "search": search,
}
ONE_AT_A_TIME: dict[str, Callable[[Player], str]] = {
    "fleet": lambda player: meshes.alone(player, meshes.FLEETS, "sim", f"--jobs={player.jobs}"),
    "processes": lambda player: meshes.alone(player, meshes.FAILURES, "run"),
    "node": lambda player: output(
        player, "cargo bench -q -p embermesh --bench node -- accepts backlog idle restart file"
    ),
    "post": lambda player: output(player, "pytest -qs tests/post/intake.py"),
    "leaf": lambda player: output(player, ".ci/bare-metal test"),
}
TABLES = SIMULATED | ONE_AT_A_TIME


def show(player: Player, name: str) -> None:
    began_s = time.monotonic()
    table = TABLES[name](player)
    sys.stdout.write(f"## {name}, in {time.monotonic() - began_s:.0f} s\n\n{table}\n\n")
    sys.stdout.flush()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks", description=__doc__)
    parser.add_argument("embermesh", type=Path, help="the binary")
    names = f"of {', '.join(TABLES)}, or all (default: {', '.join(SIMULATED)})"
    parser.add_argument("names", nargs="*", default=list(SIMULATED), help=names)
    parser.add_argument("--seed", type=int, default=770_001, help="the first seed")
    parser.add_argument("--seeds", type=int, default=5, help="how many seeds; capacity takes the first two")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="how many cores to use")
    args = parser.parse_args()
    if unknown := set(args.names) - {*TABLES, "all"}:
        parser.error(f"no such table: {', '.join(unknown)}")
    player = Player(args.embermesh.resolve(), range(args.seed, args.seed + args.seeds), args.jobs)
    wanted = [name for name in TABLES if {name, "all"} & set(args.names)]
    side_by_side(lambda name: show(player, name), (name for name in wanted if name in SIMULATED))
    for name in wanted:
        if name in ONE_AT_A_TIME:
            show(player, name)


if __name__ == "__main__":
    main()
