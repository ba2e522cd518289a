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

from embermesh import Error, Outbox
from embermesh.outbox import FRONT_OF_EACH_LINE
from embermesh.waiting import TABLE, Waiting

CRASH = "\nimport os; os._exit(0)"


def backlog(path, lengths, deleted=0):
    """As 0.5.0 left it, with an SQLite that leaves deleted rows in their pages."""
    with closing(sqlite3.connect(path)) as state, state:
        state.executescript("PRAGMA secure_delete = OFF;" + TABLE.replace(", crc INTEGER", ""))
        rows = [(str(number).encode().ljust(length),) for number, length in enumerate(lengths, 1)]
        state.executemany("INSERT INTO waiting (destination, class, body) VALUES (1, 'reading', ?)", rows)
        state.commit()
        state.execute("DELETE FROM waiting WHERE number <= ?", (deleted,))


def spoil(path, page, byte=b"\0"):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), byte * 4096, 4096 * page)


def run_on_a_small_disk(program, tmp_path):
    on_a_small_disk = 'mount -t tmpfs -o size=4m none "$0" && cd "$0" && SQLITE_TMPDIR=$0 exec "$@"'
    command = ["unshare", "-rm", "sh", "-c", on_a_small_disk, tmp_path, sys.executable, "-Bc", program]
    subprocess.run(command, env=os.environ | {"PYTHONPATH": str(PACKAGE)}, check=True)


def drain(waiting):
    while fronts := waiting.sql_when_sound(FRONT_OF_EACH_LINE):
        yield int(fronts[0][2])
        waiting.sql("DELETE FROM waiting WHERE number = ?", fronts[0][0])


@pytest.mark.parametrize("page, deleted, most_lost", [(0, 0, 0), (1, 0, 0), (1, 50, 0), (7, 50, 13)])
def test_a_bad_page_takes_only_its_own_rows_and_brings_none_back(tmp_path, caplog, page, deleted, most_lost):
    backlog(path := tmp_path / "outbox.db", [300] * 100, deleted)
    spoil(path, page)
    left = list(drain(Waiting(path)))
    assert left == sorted(set(left)) and left[0] > deleted and len(left) >= 100 - deleted - most_lost
    assert "is damaged" in caplog.text


@pytest.mark.parametrize("byte", [b"\0", b"\xff"])
def test_a_bad_sector_takes_no_more_than_its_page(tmp_path, byte):
    for sector in range(32):
        backlog(path := tmp_path / f"{sector}.db", [300] * 40)
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), byte * 512, 512 * sector)
        waiting, left = Waiting(path), []
        while fronts := waiting.sql_when_sound(FRONT_OF_EACH_LINE):
            assert isinstance(fronts[0][2], bytes) and fronts[0][0] not in left
            left.append(fronts[0][0])
            waiting.sql("PRAGMA synchronous = OFF")
            waiting.sql("DELETE FROM waiting WHERE number = ?", left[-1])
        assert len(left) >= 40 - 13, sector


@pytest.mark.parametrize("byte", [b"\0", b"\xff"])
def test_reports_come_though_their_position_is_damaged(rig, byte):
    post, _ = rig.enrol().start(1), rig.start(2)
    (rig.folder / "outbox.db.reports").write_bytes(byte * 40)
    told = OUTBOX.replace("db')", "db', on_report=lambda it: open(it.outcome, 'w'))")
    start(rig, [told + "outbox.alert('fire'); time.sleep(600)"])
    eventually(lambda: bodies(post))
    post.read_inbox(post.read_inbox(None).next, most=0)
    eventually((rig.folder / "delivered").exists)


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
    run_on_a_small_disk(program, tmp_path)


def test_a_backlog_drains_while_another_program_takes_all_room_that_is_freed(tmp_path):
    program = """
import contextlib, pathlib
from embermesh.outbox import ADD
from embermesh.waiting import Waiting
waiting, other = Waiting(pathlib.Path("outbox.db")), open("other", "wb", buffering=0)
for length in [300, 300, 2000, 4000, 60_000] * 20:
    waiting.add(ADD + " VALUES (1, 'reading', ?, 60, '', 0)", bytes(length))
for number in range(1, 101):
    for change in f"UPDATE waiting SET booking = '{'b' * 99}'", "DELETE FROM waiting":
        with contextlib.suppress(OSError):
            while True:
                other.write(bytes(4096))
        waiting.sql(change + " WHERE number = ?", number)
"""
    run_on_a_small_disk(program, tmp_path)


@pytest.mark.parametrize("byte, has_sums", [(b"\xff", True), (b"\xff", False), (b"\0", False)])
def test_a_bad_page_at_the_end_of_a_long_reading_holds_up_nothing(rig, byte, has_sums):
    post = rig.enrol().start(1)
    start(rig, [OUTBOX + "outbox.send('x' * 6000), outbox.send('sound'), outbox.alert('fire')" + CRASH]).wait()
    with closing(sqlite3.connect(path := rig.folder / "outbox.db")) as state:
        state.executescript("VACUUM" if has_sums else "ALTER TABLE waiting DROP crc; VACUUM")  # 0.5.0 kept none.
    spoil(path, 2, byte)
    rig.start(2)
    start(rig, [OUTBOX + "time.sleep(600)"])
    eventually(lambda: bodies(post) == [b"fire", b"sound"])


def test_a_destination_that_is_an_enum_is_not_taken_for_damage(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    base = "import enum; base = enum.Enum('Post', {'BASE': 1}, type=int).BASE\n"
    start(rig, [OUTBOX + base + "outbox.send('first', to=base), outbox.send('second', to=1), time.sleep(600)"])
    eventually(lambda: b"second" in bodies(post))
    assert bodies(post) == [b"first", b"second"]


@pytest.mark.parametrize("damage", ["destination = 1", "class = 'alert'", "lifetime_s = 900", "saved_at = '[0, 0, 0]'"])
def test_a_message_that_is_damaged_outside_its_body_is_not_sent(rig, damage):
    post, to = rig.enrol().start(1), 3 if "destination" in damage else 1
    start(rig, [OUTBOX + f"outbox.send('damaged', to={to}), outbox.send('sound', to=1)" + CRASH]).wait()
    with closing(sqlite3.connect(rig.folder / "outbox.db")) as state, state:
        state.execute(f"UPDATE waiting SET {damage} WHERE number = 1")
    rig.start(2)
    start(rig, [OUTBOX + "time.sleep(600)"])
    eventually(lambda: b"sound" in bodies(post))
    assert bodies(post) == [b"sound"]


@pytest.mark.parametrize("were_sent", [False, True])
def test_a_bad_page_of_the_log_after_a_crash_loses_and_doubles_nothing(rig, were_sent):
    post, readings = rig.enrol().start(1), [b"0", b"1", b"2", b"3", b"4"]
    start(rig, [OUTBOX + f"assert all(map(outbox.send, {readings}))" + CRASH]).wait()
    rig.start(2)
    if were_sent:
        with closing(sqlite3.connect(rig.folder / "outbox.db")) as state:
            state.execute("PRAGMA wal_checkpoint")
        start(rig, [OUTBOX + "import atexit; atexit._run_exitfuncs()" + CRASH]).wait()
    spoil(rig.folder / "outbox.db-wal", 0)
    start(rig, [OUTBOX + "outbox.send('last'); time.sleep(600)"])
    eventually(lambda: b"last" in bodies(post))
    assert bodies(post) == [*readings, b"last"]


def test_a_file_of_another_kind_is_refused_and_left_alone(rig):
    (path := rig.folder / "readings.csv").write_text(text := "time,temp_c\n" * 999)
    with pytest.raises(Error, match="is not an outbox"):
        Outbox(path, socket=rig.folder / "api.sock")
    assert path.read_text() == text


def test_it_saves_after_the_program_has_gone_to_a_folder_that_takes_no_files(rig):
    program = OUTBOX + "import os; os.mkdir('job'), os.chdir('job'), os.rmdir('../job'); assert outbox.send('smoke')"
    assert start(rig, [program + CRASH]).wait() == 0
