"""The command behind docs/figures.md still reads what `sim` writes."""

from pathlib import Path

import pytest
from rig import BINARY

from benchmarks import capacity, meshes, search
from benchmarks.playing import Player

PLAYER = Player(Path(BINARY), range(1, 3), jobs=2)


def test_its_waits_are_those_of_the_summary():
    cell = capacity.Cell("lora-sf7-125", "grid", (), sending_s=300)
    with PLAYER.play(meshes.with_order(cell.scenario(8), "task", 40).replace("at_s = 600", "at_s = 100"), 1) as record:
        assert meshes.last_member(None).of(record) == pytest.approx(meshes.wait("task", "max").of(record), abs=0.01)
        longest_s = max(wait_s for row, _, wait_s in record.messages() if row["kind"] == "reading")
        assert longest_s == pytest.approx(meshes.wait("reading", "max").of(record), abs=0.01)


def test_an_overloaded_cell_is_not_served():
    cell = capacity.Cell("lora-sf7-125", "star", (2, 60), target=60, duty_cycle=0.01, sending_s=600)
    assert "| **2** | 60 | 60: " in capacity.row(PLAYER, cell)


def test_it_counts_the_seeds_that_fail():
    """Late second copies on modems are an open bug."""
    failed, symptoms = search.failures(PLAYER, 12_100_000_000)
    assert 0 < failed <= symptoms.total()
