"""Runs a simulation or a tester's script. Only a verdict counts: a crash or a hang fails the test."""

import os
import subprocess
import sys
from pathlib import Path

from listing import BINARY, ROOT

os.environ["EMBERMESH_VOLATILE"] = "1"  # The temporary folder may be a tmpfs.

FINDS = Path(os.environ.get("FINDS", ROOT.parent / "shared/finds"))
PATIENCE_S = 900
BUG, NO_VERDICT = 1, 2


class BugShows(Exception):
    """The bug that was listed, and no other failure."""


def play(*command: object, **settings: str) -> subprocess.CompletedProcess[str]:
    # `timeout` asks first, so that a script can stop its nodes.
    return subprocess.run(
        ["timeout", "--kill-after=10", str(PATIENCE_S), *map(str, command)],
        env=os.environ | {"EMBERMESH_SOURCE": str(ROOT), "RAYON_NUM_THREADS": "2"} | settings,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        check=False,
    )


def build(commit: str) -> str:
    return subprocess.check_output([ROOT / ".ci/released", commit], text=True).strip()


def play_script(line: str, binary: str = BINARY) -> None:
    """Takes a line of scripts.txt."""
    path, *words = line.split()
    if "@" in line:
        # A script that begins on an earlier release can reach its verdict with no word from this one.
        assert play(binary, "--version").returncode == 0
    settings = dict(word.split("=") for word in words)
    settings |= {name: build(it[1:]) for name, it in settings.items() if it.startswith("@")}
    own, kits = Path(__file__).parent / "scripts" / path, (FINDS / path).parent
    script = own if own.exists() else FINDS / path
    interpreter = "bash" if script.suffix == ".sh" else sys.executable
    # On a loaded machine a script can miss the moment for its fault, and says so.
    for _ in range(3):
        done = play(interpreter, script, binary, PYTHONPATH=str(kits), **settings)
        assert "Traceback" not in done.stderr, done.stdout + done.stderr
        if done.returncode != NO_VERDICT:
            break
    if done.returncode == BUG:
        raise BugShows((done.stdout or done.stderr).strip().rpartition("\n")[2][:200])
    assert done.returncode == 0, done.stdout + done.stderr
