"""The SQLite file in which an `Outbox` or `run_tasks` remembers its work."""

import fcntl
import os
import sqlite3
from pathlib import Path

from .errors import Error
from .volatile import ensure_lasting


def lock(path: Path) -> None:
    """Only one program can have the file, since two would do the same work."""
    # The folder is not made here, since a missing one may be on a disk that is not mounted yet.
    if not path.parent.is_dir():
        raise Error(f"the folder of {path} does not exist")
    ensure_lasting(path)
    descriptor = os.open(f"{path}.lock", os.O_RDWR | os.O_CREAT, 0o666)  # It stays open until the program ends.
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise Error(f"another program is using {path}") from None


def is_locked_by_another(path: Path, own: Path) -> bool:
    """`own` is the file that this program has locked, to which `path` may lead."""
    try:
        with open(f"{path}.lock", "rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError) and not os.path.samefile(f"{path}.lock", f"{own}.lock")
    return False


def connect(path: Path, schema: str) -> sqlite3.Connection:
    """Each commit survives a power cut."""
    state = sqlite3.connect(path, check_same_thread=False)
    try:
        state.executescript(f"PRAGMA synchronous = EXTRA; {schema}")
    except sqlite3.Error:
        state.close()
        raise
    return state
