"""Plays each known issue. All are expected to fail in the way that is listed, and one that passes is listed as XPASS.

A pass does not fail the run, since any change moves the timing of a simulation, and real processes vary by themselves.
"""

import csv
import json
import re
import shutil
import subprocess
import sys
from pathlib import Path
from statistics import mean

import pytest
from listing import BINARY, ROOT, allowed, at_timings, listed, seed_at_timings
from playing import FINDS, BugShows, play, play_script

TIMINGS = 20
# Seeds that did better before modems took turns in rounds, with enough timings to show that.
REGRESSIONS = {
    "5040001846": TIMINGS,
    "5060000805": 200,
    "5060002190": TIMINGS,
    "5060003345": 200,
    "5060004249": TIMINGS,
    "5060007957": TIMINGS,
    "10000000404": 120,
}
# By the audit's exit code.
ON_MODEMS = {3: "messages are late", 4: "messages or reports have yet to come at the end"}

pytestmark = pytest.mark.xfail(reason="an open bug", raises=BugShows)


def simulate(workload, out):
    """The open bugs of scenarios are all lateness."""
    (out / "summary.json").unlink(missing_ok=True)
    done = play(BINARY, "sim", workload, "--out", out)
    verdicts = json.loads((out / "summary.json").read_text())["verdicts"]
    broken = {verdict["promise"] for verdict in verdicts if not verdict["kept"]}
    assert broken <= {"prompt"}, done.stdout
    assert "needless doubt" not in done.stdout, done.stdout
    if broken:
        raise BugShows("messages are late")
    assert done.returncode == 0, done.stdout + done.stderr


def replay(case, may_show):
    done = play(BINARY, "sim", "--replay", case)
    if done.returncode != 0:
        verdict = re.search(r"^The case fails: (.*)", done.stdout, re.MULTILINE)
        assert verdict, done.stdout + done.stderr
        assert set(verdict[1].split("; ")) <= may_show, done.stdout
        raise BugShows(verdict[1])


@pytest.mark.parametrize("path", listed("scenarios.txt"))
def test_a_scenario_keeps_every_promise(path, tmp_path):
    if path.startswith("scenarios/"):
        assert (ROOT / path).exists()
        simulate(ROOT / path, tmp_path)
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
        simulate(workload, tmp_path / "record")


def test_copy_pressure_keeps_every_promise_on_any_ground(tmp_path):
    scenario, workload = ROOT / "scenarios/copy-pressure.toml", tmp_path / "workload"
    subprocess.run([BINARY, "compile", scenario, "--seed=9310", "--out", workload], capture_output=True, check=True)
    simulate(workload, tmp_path)


@pytest.mark.parametrize("line", listed("scripts.txt"))
def test_real_processes_do_right(line):
    play_script(line)


@pytest.mark.parametrize("seed", allowed("seeds.txt"))
def test_a_seed_of_the_fault_search_passes(seed):
    replay(seed, allowed("seeds.txt")[seed])


@pytest.mark.parametrize("seed, timings", REGRESSIONS.items())
def test_a_regression_of_rounds_passes_at_every_timing(seed, timings, tmp_path):
    for varied in seed_at_timings(seed, range(timings), tmp_path):
        replay(varied, allowed("seeds.txt")[seed])


@pytest.mark.parametrize("case", sorted(ROOT.glob("tests/bugs/cases/*.jsonl")), ids=lambda it: it.stem)
def test_a_kept_case_passes_at_every_timing(case, tmp_path):
    for varied in at_timings(case, range(TIMINGS), tmp_path):
        replay(varied, allowed("cases.txt")[case.stem])


@pytest.mark.parametrize("options", ["--radio=sub-ghz --seed=205", "--radio=lora --sleep --seed=207"])
def test_the_audit_is_prompt_on_modems(options, tmp_path):
    audit = sys.executable, "-m", "audit", "local", BINARY, tmp_path / "out", "--varied", "--burnt-s=130"
    done = play(*audit, *options.split(), PYTHONPATH=str(ROOT))
    if done.returncode in ON_MODEMS:
        raise BugShows(ON_MODEMS[done.returncode])
    assert done.returncode == 0, done.stdout + done.stderr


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
