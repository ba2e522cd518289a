"""Plays fixed ranges of the fault search. Only the seeds that are listed as open bugs may fail, and only as listed."""

import re
import subprocess

import pytest
from listing import BINARY, ROOT, allowed, at_timings

RANGES = {
    "ordinary": (0, 4000),
    "full stores": (850_000_000, 1500),
    "many posts": (950_000_000, 500),
    "overloads": (2_000_007_000, 20),
    "damage": (3_000_000_000, 500),
    "lone sources": (3_900_000_000, 1000),
    "jitter": (4_000_000_000, 500),
    "modems": (5_000_000_000, 500),
    "drills with files": (1_999_000_000, 1000),
    "packed bodies": (6_000_000_000, 300),
    "stalled posts": (8_500_000_000, 300),
    "any post": (8_000_000_000, 500),
    "groups": (7_000_000_000, 500),
    "objects": (7_500_000_000, 500),
    "shared pictures": (9_000_000_000, 400),
    "sleep": (10_000_000_000, 500),
    "foreign packets": (10_950_000_000, 200),
    "keys": (11_000_000_000, 500),
}


@pytest.mark.parametrize("first, count", RANGES.values(), ids=RANGES)
def test_no_other_seed_fails(first, count):
    search = [BINARY, "sim", "--explore", f"--first-seed={first}", f"--seeds={count}"]
    said = subprocess.run(search, capture_output=True, text=True, check=False).stdout
    kinds = re.findall(r"^(.*): \d+ seeds, such as (?s:.*?)the first seeds: (.*)", said, re.MULTILINE)
    named = [(seed, how) for how, seeds in kinds for seed in re.findall(r"\d+", seeds)]
    assert re.search(rf"\b{len(dict(named))} of {count} seeds failed", said), said
    known = allowed("seeds.txt")
    assert all(how in known.get(seed, ()) for seed, how in named), said


@pytest.mark.parametrize(
    "case",
    sorted(ROOT.glob("crates/lab/tests/promises/cases/*.jsonl")),
    ids=lambda it: it.stem,
)
def test_a_mended_case_passes_at_two_more_timings(case, tmp_path):
    """`cargo test` plays a long or heavy one only at its own."""
    assert_passes(case, range(1, 3), tmp_path)


def test_checks_on_a_silent_neighbour_do_not_use_up_an_ip_radios_duty_cycle(tmp_path):
    assert_passes(ROOT / "crates/lab/tests/promises/cases/7500000275.jsonl", range(40), tmp_path)


def assert_passes(case, timings, folder):
    for varied in at_timings(case, timings, folder):
        replay = [BINARY, "sim", "--replay", varied]
        done = subprocess.run(replay, capture_output=True, text=True, check=False)
        assert done.returncode == 0, done.stdout + done.stderr
