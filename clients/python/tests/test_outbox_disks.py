"""What an `Outbox` has saved leaves, though its disk is full or has a bad page."""

import os
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest
from rig import eventually
from test_first_programs import PACKAGE, start
from test_helpers_in_trouble import OUTBOX, bodies

from embermesh.outbox import FRONT_OF_EACH_LINE
from embermesh.waiting import TABLE, Waiting


def backlog(path, lengths, deleted=0):
    """As 0.5.0 left it, with an SQLite that leaves deleted rows in their pages."""
    with closing(sqlite3.connect(path)) as state, state:
        state.executescript("PRAGMA secure_delete = OFF;" + TABLE.replace(", crc INTEGER", ""))
        rows = [(str(number).encode().ljust(length),) for number, length in enumerate(lengths, 1)]
        state.executemany("INSERT INTO waiting (destination, class, body) VALUES (1, 'reading', ?)", rows)
        state.commit()
        state.execute("DELETE FROM waiting WHERE number <= ?", (deleted,))


def spoil(path, page):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), 4096 * page)


def drain(waiting):
    while fronts := waiting.sql(FRONT_OF_EACH_LINE):
        yield int(fronts[0][2])
        waiting.sql("DELETE FROM waiting WHERE number = ?", fronts[0][0])


@pytest.mark.parametrize("page, deleted, most_lost", [(0, 0, 0), (1, 0, 0), (1, 50, 0), (7, 50, 13)])
def test_a_bad_page_takes_only_its_own_rows_and_brings_none_back(tmp_path, caplog, page, deleted, most_lost):
    backlog(path := tmp_path / "outbox.db", [300] * 100, deleted)
    spoil(path, page)
    left = list(drain(Waiting(path)))
    assert left == sorted(set(left)) and left[0] > deleted and len(left) >= 100 - deleted - most_lost
    assert "is damaged" in caplog.text


def test_a_long_reading_with_a_bad_page_is_reported_and_not_sent(rig):
    post = rig.enrol().start(1)
    start(rig, [OUTBOX + "outbox.send('x' * 6000), outbox.send('sound'); import os; os._exit(0)"]).wait()
    with closing(sqlite3.connect(path := rig.folder / "outbox.db")) as state:
        state.execute("PRAGMA wal_checkpoint")
    spoil(path, 2)
    rig.start(2)
    assert b"is damaged" in start(rig, [OUTBOX + "time.sleep(3)"], stderr=subprocess.PIPE).communicate()[1]
    start(rig, [OUTBOX + "time.sleep(600)"])
    assert eventually(lambda: bodies(post)) == [b"sound"]


def test_a_backlog_that_has_filled_its_disk_drains_with_no_temporary_folder(tmp_path):
    program = """
import contextlib, pathlib
from embermesh.outbox import ADD, FRONT_OF_EACH_LINE
from embermesh.waiting import Waiting
waiting, saved = Waiting(pathlib.Path("outbox.db")), 0
with contextlib.suppress(Exception):
    while True:
        waiting.add(ADD + " VALUES (1, 'reading', ?, 60, '', 0)", bytes(2000))
        saved += 1
assert saved > 1200
for _ in range(saved):
    [(number, *_)] = waiting.sql(FRONT_OF_EACH_LINE)
    waiting.sql("UPDATE waiting SET booking = ? WHERE number = ?", "b" * 99, number)
    waiting.sql("DELETE FROM waiting WHERE number = ?", number)
"""
    on_a_small_disk = 'mount -t tmpfs -o size=4m none "$0" && cd "$0" && SQLITE_TMPDIR=$0 exec "$@"'
    command = ["unshare", "-rm", "sh", "-c", on_a_small_disk, tmp_path, sys.executable, "-Bc", program]
    subprocess.run(command, env=os.environ | {"PYTHONPATH": str(PACKAGE)}, check=True)
