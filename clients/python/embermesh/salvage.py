"""Reading what is left of a damaged SQLite file with one table.

SQLite itself reaches no row behind a bad header or a bad inner page. So each page of rows is read by itself, as the
root of the table in a copy that has a sound first page.
"""

import os
import sqlite3
import struct
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

MAGIC = b"SQLite format 3\0"
PAGE_BYTES = 4096
LEAF_OF_A_TABLE = 13  # The first byte of such a page.


def is_foreign(path: Path) -> bool:
    """Whether the file is of another kind. A bad page can spoil a database's header, but not its length too."""
    if not path.is_file() or path.stat().st_size % PAGE_BYTES == 0:
        return False
    with path.open("rb") as file:
        return file.read(len(MAGIC)) != MAGIC


def salvage(path: Path, table: str, schema: str) -> Iterator[tuple[Any, ...]]:
    """Yields each row that can be read, in no order. No connection may have the file open."""
    pages, copy = _pages_of(path), Path(f"{path}.pages")
    copy.unlink(missing_ok=True)
    try:
        with closing(sqlite3.connect(copy)) as reader:
            reader.executescript(f"PRAGMA page_size = {PAGE_BYTES}; {schema}")
        first = bytearray(copy.read_bytes()[:PAGE_BYTES])
        struct.pack_into(">I", first, 28, len(pages))
        copy.write_bytes(b"".join([first, *pages[1:]]))
        leaves = {number for number, page in enumerate(pages, 1) if page[0] == LEAF_OF_A_TABLE}
        for leaf in leaves - _free_among(pages) - {1}:
            yield from _rows_under(leaf, table, copy)
    finally:
        copy.unlink(missing_ok=True)


def _rows_under(root: int, table: str, copy: Path) -> Iterator[tuple[Any, ...]]:
    with closing(sqlite3.connect(copy)) as writer:
        unguarded = "PRAGMA synchronous = OFF; PRAGMA journal_mode = OFF; PRAGMA writable_schema = ON"
        writer.executescript(f"{unguarded}; UPDATE sqlite_master SET rootpage = {root}")
    with closing(sqlite3.connect(copy)) as reader, suppress(sqlite3.DatabaseError):
        for (rowid,) in reader.execute(f"SELECT rowid FROM {table}").fetchall():
            with suppress(sqlite3.DatabaseError):
                yield from reader.execute(f"SELECT * FROM {table} WHERE rowid = ?", (rowid,)).fetchall()


def _pages_of(path: Path) -> list[bytes]:
    """One that the disk cannot read is all zeros."""
    pages = [bytes(PAGE_BYTES)] * max(1, path.stat().st_size // PAGE_BYTES)
    with path.open("rb") as file:
        for index in range(len(pages)):
            with suppress(OSError):
                pages[index] = os.pread(file.fileno(), PAGE_BYTES, index * PAGE_BYTES).ljust(PAGE_BYTES, b"\0")
    return pages


def _free_among(pages: list[bytes]) -> set[int]:
    """Free pages can still have rows that were deleted."""
    free: set[int] = set()
    (trunk,) = struct.unpack_from(">I", pages[0], 32)
    while 1 < trunk <= len(pages) and trunk not in free:
        free.add(trunk)
        trunk, count, *numbers = struct.unpack(f">{PAGE_BYTES // 4}I", pages[trunk - 1])
        free.update(numbers[:count])
    return free
