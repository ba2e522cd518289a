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
    "a drone is drowned before it can count": ("carried", 61, 6000),
    "sensors are first heard late": ("carried", 87, 620),
}
# The generator, its seed, its verdict, and what may break besides the 30 s. Every message still arrives.
OPEN = {
    "a crowd that sleeps starts together": ("light", 391, "BROKEN", "radio saturated (nodes)"),
    "a hidden crowd on LoRa restarts and speaks together": ("light", 41497, "COLLAPSE", None),
}


def simulate(generator, seed, out):
    done = play(sys.executable, GENERATORS / f"{generator}.py", BINARY, seed, 1, "--jobs=1", "--out", out)
    assert "of 1 meshes" in done.stdout, done.stdout + done.stderr
    return done.returncode == 0, done.stdout.splitlines()[0]


@pytest.mark.parametrize("generator, seed, most_kb", MENDED.values(), ids=MENDED)
def test_a_mesh_delivers_everything(generator, seed, most_kb, tmp_path):
    is_sound, line = simulate(generator, seed, tmp_path)
    assert is_sound, line
    with (tmp_path / f"{seed}/record/air.csv").open() as file:
        sent_bytes = sum(int(row["sent_bytes"]) for row in csv.DictReader(file) if row["radio"] == "field")
    assert 0 < sent_bytes <= 1000 * most_kb, line


@pytest.mark.xfail(reason="an open bug", raises=BugShows)
@pytest.mark.parametrize("generator, seed, verdict, may_break", OPEN.values(), ids=OPEN)
def test_so_does_a_harder_one(generator, seed, verdict, may_break, tmp_path):
    is_sound, line = simulate(generator, seed, tmp_path)
    if not is_sound:
        assert line.startswith(verdict) and set(line.split("; ")[1:]) <= {may_break}, line
        assert re.search(r" (\d+) of \1 arrived", line), line
        raise BugShows(line)
