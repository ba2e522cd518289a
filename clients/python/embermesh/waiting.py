"""The file in which an `Outbox` keeps its messages. They can leave it though its disk is full or has a bad page."""

import logging
import os
import sqlite3
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, TypeVar

from .bookmark import sync_folder
from .errors import Error
from .salvage import is_foreign, salvage
from .state import connect, lock

TABLE = """
    CREATE TABLE IF NOT EXISTS waiting (
        number INTEGER PRIMARY KEY, destination, class TEXT, body BLOB, lifetime_s REAL, booking TEXT, refusal TEXT,
        saved_at TEXT, crc INTEGER
    );
"""
# Each commit is moved into the file at once, since SQLite silently drops all of a log that follows a bad page.
# A short log is written over in place, and so needs no more room. No deleted row may be left for a salvage to find.
# A message that the node has refused for good is tried again at each start, in case the cause has been mended.
SCHEMA = f"""
    PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 1; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY;
    {TABLE}
    UPDATE waiting SET refusal = NULL WHERE refusal NOT NULL;
"""
# SQLite finds nothing wrong with a row that has been zeroed.
IS_SOUND = "number > 0 AND typeof(body) = 'blob' AND class IN ('alert', 'reading')"
LOG_BYTES = 160 << 10  # Room for the largest commit. SQLite ignores what follows the last one.
BALLAST_BYTES = 256 << 10  # Enough to move a whole log into the file.

Answer = TypeVar("Answer")

log = logging.getLogger("embermesh")


class Waiting:
    """Threads may share it. A call raises `sqlite3.Error` or `OSError` if the disk fails it."""

    def __init__(self, path: Path) -> None:
        if is_foreign(path):
            raise Error(f"{path} is not an outbox's file")
        lock(path)
        self._path, self._turn = path, threading.Lock()
        # Handing a message over takes writes too, so this holds some room for those.
        self._ballast = Path(f"{path}.ballast")
        self._state: sqlite3.Connection | None = None

    def sql(self, statement: str, *values: object) -> list[Any]:
        return self.transact(lambda state: state.execute(statement, values).fetchall())

    def sql_when_sound(self, query: str) -> list[Any]:
        """Like `sql`, after mending any rows that could mislead it."""

        def work(state: sqlite3.Connection) -> list[Any]:
            if state.execute(f"SELECT 1 FROM waiting WHERE ({IS_SOUND}) IS NOT TRUE LIMIT 1").fetchall():
                raise sqlite3.DatabaseError("it has rows that no outbox wrote")
            return state.execute(query).fetchall()

        return self.transact(work)

    def transact(self, work: Callable[[sqlite3.Connection], Answer]) -> Answer:
        with self._turn:
            try:
                return self._mending(work)
            except (sqlite3.OperationalError, OSError):
                self._ballast.unlink(missing_ok=True)
                self._mending(lambda state: state.execute("PRAGMA wal_checkpoint(RESTART)").fetchall())
                return self._mending(work)

    def add(self, statement: str, *values: object) -> None:
        """For a new message, which may not use the room that is held."""
        with self._turn:
            _pad(self._ballast, BALLAST_BYTES)
            self._mending(lambda state: state.execute(statement, values))

    def _mending(self, work: Callable[[sqlite3.Connection], Answer]) -> Answer:
        try:
            with self._open() as state:
                return work(state)
        except sqlite3.OperationalError:
            raise
        except sqlite3.DatabaseError as damage:
            self._rebuild(damage)
        with self._open() as state:
            return work(state)

    def _open(self) -> sqlite3.Connection:
        if not self._state:
            state = connect(self._path, SCHEMA)
            # Otherwise one row with damaged text would fail each query.
            state.text_factory = lambda text: text.decode(errors="replace")
            if not state.execute("SELECT 1 FROM pragma_table_info('waiting') WHERE name = 'crc'").fetchall():
                state.execute("ALTER TABLE waiting ADD crc INTEGER")  # The file is from 0.5.0.
            with suppress(OSError):
                _pad(Path(f"{self._path}-wal"), LOG_BYTES)
            self._state = state
        return self._state

    def _rebuild(self, damage: sqlite3.DatabaseError) -> None:
        if self._state:
            self._state.close()  # This moves the log into the file.
        self._state, draft = None, Path(f"{self._path}.new")
        draft.unlink(missing_ok=True)
        with closing(connect(draft, f"PRAGMA secure_delete = ON; {TABLE}")) as new, new:
            rows = salvage(self._path, "waiting", TABLE)
            kept = new.executemany("INSERT OR IGNORE INTO waiting VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", rows).rowcount
            kept -= new.execute(f"DELETE FROM waiting WHERE ({IS_SOUND}) IS NOT TRUE").rowcount
        Path(f"{self._path}-wal").unlink(missing_ok=True)
        sync_folder(self._path.parent)
        draft.replace(self._path)
        sync_folder(self._path.parent)
        log.error("%s is damaged (%s): what lay on its bad pages is lost, and %d are left", self._path, damage, kept)


def _pad(path: Path, size: int) -> None:
    with path.open("ab") as file:
        file.write(os.urandom(max(0, size - file.tell())))
