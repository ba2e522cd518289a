"""Plays meshes on modems whose load fits their radios. Each once collapsed, or took several times the air that it needs."""

import csv
import os
import re
import sys
from pathlib import Path

import pytest
from listing import BINARY, ROOT
from playing import BugShows, play

GENERATORS = Path(os.environ.get("REFERENCE_WORKLOADS", ROOT.parent / "shared/workloads"))

# The generator, its seed, and the most kB that the modems may send.
MENDED = {
    "a crowd that hears only its post speaks together": ("light", 147, 6000),
    "and is given an order": ("light", 36, 2300),
    "a slope loses its post": ("light", 150, 3000),
    "receipts are late at one percent": ("light", 94, 1500),
    "a crowd sleeps": ("light", 417, 2200),
    "the post of a crowd at one percent restarts": ("light", 30195, 1300),
    "the post of a road with faint links restarts": ("light", 30168, 250),
    "a slope with faint links is given an order": ("light", 6035, 2200),
    "the post of a hidden crowd on LoRa restarts": ("light", 30101, 1000),
    "a task waits behind a sensor's talk": ("light", 20121, 1200),
    "an order crosses links that pass only short frames": ("light", 135, 4000),
    "a crowd that sleeps starts together": ("light", 391, 240),
    "a camp that sleeps meets its post": ("light", 72302, 150),
    "a road speaks together as an order goes out": ("light", 72224, 130),
    "a camp probes its post together": ("light", 72348, 250),
    "a drone is drowned before it can count": ("carried", 61, 6000),
    "sensors are first heard late": ("carried", 87, 620),
    "an island has a lone drone, whose news and load it should leave alone": ("carried", 72239, 1150),
    "a LoRa sprawl under masts wakes with the sun": ("wide", 402, 1700),
    "so does a larger one": ("wide", 1026, 4500),
    "a sprawl is given a file, and then reboots": ("wide", 400, 12_000),
    "a sprawl with a backlog is given an order": ("wide", 414, 7000),
}


def simulate(generator, seed, out):
    done = play(sys.executable, GENERATORS / f"{generator}.py", BINARY, seed, 1, "--jobs=1", "--out", out)
    assert "of 1 meshes" in done.stdout, done.stdout + done.stderr
    return done.returncode == 0, done.stdout.splitlines()[0]


def sent_bytes(seed, out):
    with (out / f"{seed}/record/air.csv").open() as file:
        return sum(int(row["sent_bytes"]) for row in csv.DictReader(file) if row["radio"] == "field")


@pytest.mark.parametrize("generator, seed, most_kb", MENDED.values(), ids=MENDED)
def test_a_mesh_delivers_everything(generator, seed, most_kb, tmp_path):
    is_sound, line = simulate(generator, seed, tmp_path)
    assert is_sound, line
    assert 0 < sent_bytes(seed, tmp_path) <= 1000 * most_kb, line


def test_a_hidden_crowd_on_lora_is_served_within_five_minutes_of_the_time_that_it_needs_to_join(tmp_path):
    _, line = simulate("light", 41497, tmp_path)
    assert re.search(r" (\d+) of \1 arrived", line) and ";" not in line, line
    assert "100% in 300" in line, line


@pytest.mark.xfail(reason="an open bug", raises=BugShows)
def test_a_camp_on_lora_saturates_no_radio_at_any_timing(tmp_path):
    """About one timing in twenty does."""
    simulate("light", 72348, tmp_path)
    settings = tmp_path / "72348/workload/workload.toml"
    own = settings.read_text()
    for timing in range(1, 41):
        settings.write_text(own.replace("seed = 72348", f"seed = {72348 + timing}"))
        said = play(BINARY, "sim", settings.parent, "--jobs=1", "--out", tmp_path / str(timing)).stdout
        broken = set(re.findall(r"^BROKEN +(A path|No radio|.*)", said, re.MULTILINE))
        assert "Routing copies" in said and broken <= {"A path", "No radio"}, said
        if "No radio" in broken:
            raise BugShows(f"a radio is saturated at timing {timing}")


@pytest.mark.xfail(reason="an open bug", raises=BugShows)
@pytest.mark.parametrize("seed", [51, 66], ids=["a road", "a post that has been away"])
def test_a_full_mesh_at_one_percent_does_not_collapse(seed, tmp_path):
    is_sound, line = simulate("busy", seed, tmp_path)
    if not is_sound:
        raise BugShows(line)
