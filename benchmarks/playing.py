"""Plays scenarios with the `embermesh` binary, and reads their records."""

import csv
import json
import re
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from math import inf
from pathlib import Path
from typing import Any, TypeVar

ROOT = Path(__file__).parents[1]
SCENARIOS = ROOT / "scenarios"

Item = TypeVar("Item")
Result = TypeVar("Result")


def side_by_side(work: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    """Each item gets a thread, since the player's slots already bound the load."""
    items = list(items)
    with ThreadPoolExecutor(len(items) or 1) as pool:
        return list(pool.map(work, items))


def shipped(name: str) -> str:
    return (SCENARIOS / f"{name}.toml").read_text()


@dataclass(frozen=True)
class Record:
    """A workload and what came of it, in one folder."""

    folder: Path
    summary: dict[str, Any]

    def rows(self, name: str) -> Iterator[dict[str, str]]:
        with (self.folder / name).open() as file:
            yield from csv.DictReader(file)

    def messages(self) -> Iterator[tuple[dict[str, str], float, float]]:
        """Each message's row of traffic, when it was due, and its wait, which is endless if it never came."""
        delivered_s: dict[str, float] = {}
        for event in self.rows("events.csv"):
            if event["event"] == "delivered":
                delivered_s.setdefault(event["msg"], float(event["t_s"]))
        turns = ((row, turn) for row in self.rows("traffic.csv") for turn in range(int(row["count"])))
        for number, (row, turn) in enumerate(turns):
            due_s = float(row["at_s"]) + turn * float(row["every_s"])
            yield row, due_s, delivered_s.get(str(number), inf) - due_s

    def findings(self) -> Iterator[dict[str, Any]]:
        return (finding for verdict in self.summary["verdicts"] for finding in verdict["findings"])

    def late(self) -> int:
        """How many messages and reports missed the 30 s, also where the scenario excuses that."""
        return sum(finding["count"] for finding in self.findings() if finding["promise"] == "prompt")

    def broken(self) -> set[str]:
        """How promises were broken, other than by lateness."""
        return {it["what"] for it in self.findings() if it["promise"] != "prompt" and not it["needless_doubt"]}


class Player:
    def __init__(self, binary: Path, seeds: range, jobs: int) -> None:
        self.binary, self.seeds, self.jobs = binary, seeds, jobs
        self._slots = threading.Semaphore(jobs)

    def call(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        """A broken promise fails the command, so the caller must judge what it wrote."""
        with self._slots:
            return subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True, check=False)

    @contextmanager
    def play(self, scenario: str, seed: int, *how: object) -> Iterator[Record]:
        """`how` is the command and its options, by default a simulation on one thread."""
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            scenario = re.sub(r"^seed = .*\n", "", scenario, flags=re.MULTILINE)
            (folder / "weather.jsonl").symlink_to(SCENARIOS / "weather.jsonl")
            (folder / "scenario.toml").write_text(f"seed = {seed}\n{scenario}")
            said = self.call("compile", folder / "scenario.toml", "--out", folder)
            if said.returncode == 0:
                said = self.call(*(how or ("sim", "--jobs=1")), folder, "--out", folder)
            if not (folder / "summary.json").exists():
                raise RuntimeError(said.stderr)
            yield Record(folder, json.loads((folder / "summary.json").read_text()))
