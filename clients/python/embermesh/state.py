"""The SQLite file in which an `Outbox` or `run_tasks` remembers its work."""

import fcntl
import os
import sqlite3
from pathlib import Path

from .errors import Error
from .volatile import ensure_lasting


def open_state(path: Path, schema: str) -> sqlite3.Connection:
    """Only one program can have the file, since two would do the same work. Each commit survives a power cut."""
    # The folder is not made here, since a missing one may be on a disk that is not mounted yet.
    if not path.parent.is_dir():
        raise Error(f"the folder of {path} does not exist")
    ensure_lasting(path)
    lock = os.open(f"{path}.lock", os.O_RDWR | os.O_CREAT, 0o666)  # It stays open until the program ends.
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(lock)
        raise Error(f"another program is using {path}") from None
    state = sqlite3.connect(path, check_same_thread=False)
    state.executescript(f"PRAGMA synchronous = EXTRA; {schema}")
    return state
