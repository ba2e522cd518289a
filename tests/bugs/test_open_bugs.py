"""Plays each bug in the README's known issues. All are expected to fail, and one that passes is listed as XPASS.

A pass does not fail the run, since any change moves the timing of a simulation, and real processes vary by themselves.
"""

import csv
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path
from statistics import mean

import pytest
from listing import BINARY, ROOT, at_timings, listed

FINDS = Path(os.environ.get("FINDS", ROOT.parent / "shared/finds"))
PATIENCE_S = 420
TIMINGS = 20


class BugShows(Exception):
    """Any other failure, such as a script that is missing or crashes, fails the run."""


pytestmark = pytest.mark.xfail(reason="an open bug", raises=BugShows)


def build(commit):
    return subprocess.check_output([ROOT / ".ci/released", commit], text=True).strip()


def assert_succeeds(*command, **settings):
    # `timeout` asks first, so that a script can stop its nodes.
    done = subprocess.run(
        ["timeout", "--kill-after=10", str(PATIENCE_S), *map(str, command)],
        env=os.environ
        | {"EMBERMESH_SOURCE": str(ROOT), "RAYON_NUM_THREADS": "2"}
        | settings,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        check=False,
    )
    last_words = (done.stdout or done.stderr).strip().rpartition("\n")[2][:200]
    # The binary also exits with 1 if it cannot read a case, or if a node gets stuck.
    has_verdict = command[0] != BINARY or "BROKEN" in done.stdout
    if done.returncode == 1 and has_verdict and "Traceback" not in done.stderr:
        raise BugShows(last_words)
    # On a loaded machine a run can time out, or say with 2 that it proves nothing.
    if done.returncode == 124 or (done.returncode == 2 and done.stdout):
        pytest.skip(f"exit status {done.returncode}: {last_words}")
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("path", listed("scenarios.txt"))
def test_a_scenario_keeps_every_promise(path, tmp_path):
    if path.startswith("scenarios/"):
        assert (ROOT / path).exists()
        assert_succeeds(BINARY, "sim", ROOT / path, "--out", tmp_path)
        return
    workload = tmp_path / "workload"
    workload.mkdir()
    for file in (FINDS / path).iterdir():
        shutil.copyfile(file, workload / file.name)
    settings = (workload / "workload.toml").read_text()
    [own] = re.findall(r"^seed = (\d+)$", settings, re.MULTILINE)
    for seed in range(int(own), int(own) + TIMINGS):
        varied = settings.replace(f"seed = {own}", f"seed = {seed}")
        (workload / "workload.toml").write_text(varied)
        assert_succeeds(BINARY, "sim", workload, "--out", tmp_path / "record")


@pytest.mark.parametrize("line", listed("scripts.txt"))
def test_real_processes_do_right(line):
    path, *words = line.split()
    settings = dict(word.split("=") for word in words)
    settings |= {
        name: build(it[1:]) for name, it in settings.items() if it.startswith("@")
    }
    own, kits = Path(__file__).parent / "scripts" / path, (FINDS / path).parent
    assert_succeeds(
        sys.executable,
        own if own.exists() else FINDS / path,
        BINARY,
        PYTHONPATH=str(kits),
        **settings,
    )


@pytest.mark.parametrize("seed", [line.split()[0] for line in listed("seeds.txt")])
def test_a_seed_of_the_fault_search_passes(seed):
    assert_succeeds(BINARY, "sim", "--replay", seed)


@pytest.mark.parametrize(
    "case", sorted(ROOT.glob("experiments/open-cases/*.jsonl")), ids=lambda it: it.stem
)
def test_a_kept_case_passes_at_every_timing(case, tmp_path):
    for varied in at_timings(case, range(TIMINGS), tmp_path):
        assert_succeeds(BINARY, "sim", "--replay", varied)


def test_a_sensors_heap_does_not_grow_in_a_day(tmp_path):
    scenario = Path(__file__).parent / "a-day-of-patrols.toml"
    subprocess.run(
        [BINARY, "sim", scenario, "--footprint", "--jobs=1", "--out", tmp_path],
        capture_output=True,
        check=False,
    )
    with (tmp_path / "footprint.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if row["role"] == "sensor"]
    assert int(rows[-1]["t_s"]) == 86_400
    heap = [int(row["memory_mean"]) for row in rows]
    # Hours 4 to 8, and 20 to 24.
    sixth = len(heap) // 6
    early, late = mean(heap[sixth : 2 * sixth]), mean(heap[-sixth:])
    if late > 1.01 * early:
        raise BugShows(f"from {early:.0f} to {late:.0f} bytes")
