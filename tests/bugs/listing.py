"""Where the binary is, what the lists of open bugs say, and how a kept case is varied."""

import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).parents[2]
BINARY = os.environ.get("EMBERMESH_BINARY", str(ROOT / "target/debug/embermesh"))


def listed(name: str) -> list[str]:
    lines = (Path(__file__).parent / name).read_text().splitlines()
    return [entry for line in lines if (entry := line.partition("#")[0].strip())]


def allowed(name: str) -> dict[str, set[str]]:
    """For each open bug in the list, the symptoms that it may show."""
    entries = (line.partition(" ") for line in listed(name))
    return {bug: set(symptoms.split("; ")) for bug, _, symptoms in entries}


def at_timings(case: Path, timings: range, folder: Path) -> Iterator[Path]:
    """Writes the case again for each timing, which counts from its own seed."""
    head, *rest = case.read_text().splitlines()
    run, varied = json.loads(head)["run"], folder / case.name
    for timing in timings:
        head = json.dumps({"run": run | {"seed": run["seed"] + timing}})
        varied.write_text("\n".join([head, *rest]))
        yield varied


def seed_at_timings(seed: int | str, timings: range, folder: Path) -> Iterator[Path]:
    subprocess.run([BINARY, "sim", "--replay", str(seed), "--out", folder / "drawn"], capture_output=True, check=False)
    return at_timings(folder / "drawn/case.jsonl", timings, folder)
