"""Plays fixed ranges of the fault search. Only the seeds that are listed as open bugs may fail, and only as listed."""

import re
import subprocess

import pytest
from listing import BINARY, ROOT, allowed, at_timings, seed_at_timings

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
    "sleep that once failed": (10_400_001_238, 1),
    "foreign packets": (10_950_000_000, 200),
    "keys": (11_000_000_000, 500),
    "hubs that share sensors": (13_000_000_000, 20),
    "sensors that wake with the sun": (13_100_000_000, 20),
    "a hub's line": (13_200_000_000, 20),
    "files amid reboots": (13_300_000_000, 20),
    "slow modems": (13_400_000_000, 20),
    "leaves": (20_000_000_000, 300),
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


def test_a_file_on_a_lora_road_makes_few_tasks_late(tmp_path):
    """That it makes none late is an open bug. The road has 15 tasks."""
    timings = at_timings(ROOT / "tests/bugs/cases/file-holds-up-a-road.jsonl", range(20), tmp_path)
    said = "".join(replay(varied).stdout for varied in timings)
    assert said.count("kept    Tasks run in the order issued") == 20, said
    assert sum(map(int, re.findall(r"task late on a connected path: (\d+)", said))) <= 40, said


def test_a_relay_at_one_percent_has_airtime_for_its_joins_at_most_timings(tmp_path):
    """That it does so at all of them is an open bug."""
    said = [replay(varied).stdout for varied in seed_at_timings(5030001332, range(20), tmp_path)]
    assert sum("Every promise was kept" in one for one in said) >= 13, [one.splitlines()[-1] for one in said]


def test_slow_questions_clear_a_doubt_at_most_timings(tmp_path):
    """That they do so at all of them is an open regression. The count may not rise."""
    runs = [replay(varied) for varied in seed_at_timings(10000000404, range(120), tmp_path)]
    failures = [done.stdout.rpartition("The case fails: ")[2].strip() for done in runs if done.returncode]
    assert all(set(how.split("; ")) <= allowed("seeds.txt")["10000000404"] for how in failures), failures
    assert len(failures) <= 13, failures


def test_a_reading_that_only_waits_in_the_lane_of_a_new_next_hop_gets_its_mirror_at_most_timings(tmp_path):
    """Once it was taken for sent, and half of the timings failed. A late copy at the others is an open bug."""
    drawn = tmp_path / "drawn/case.jsonl"
    subprocess.run([BINARY, "sim", "--replay", "12100000045", "--out", drawn.parent], capture_output=True, check=False)
    drawn.write_text(drawn.read_text().replace('"duty_cycle":0.01', '"duty_cycle":1.0'))
    said = [replay(varied).stdout for varied in at_timings(drawn, range(20), tmp_path)]
    assert sum("Every promise was kept" in one for one in said) >= 16, [one.splitlines()[-1] for one in said]


def test_a_source_at_one_percent_copies_its_readings_again_before_a_second_fire(tmp_path):
    """Its post is out of reach, so they are still owed at the end."""
    for varied in at_timings(ROOT / "tests/bugs/two-fires-at-one-percent.jsonl", range(10), tmp_path):
        assert replay(varied).stdout.endswith("The case fails: still owed at the end\n")


@pytest.mark.parametrize("seed", ["2271000013", "2291000015"])
def test_a_slow_crowd_delivers_everything_after_an_overload(seed):
    """That it does so within a minute is an open bug."""
    said = replay(seed).stdout
    assert "Every promise was kept" in said or "The case fails: no recovery from an overload\n" in said, said


def replay(case):
    return subprocess.run([BINARY, "sim", "--replay", case], capture_output=True, text=True, check=False)


def assert_passes(case, timings, folder):
    for varied in at_timings(case, timings, folder):
        done = replay(varied)
        assert done.returncode == 0, done.stdout + done.stderr
