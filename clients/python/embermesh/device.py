"""A device's loop, which runs each task in order and never twice.

A task is noted, with the inbox position, in one transaction before it starts. So a crash cannot run it again, and
its issuer is told that it was interrupted.

An inbox has one reader, and a source hears `delivered` of whatever that reader passes. So every message that is not a
task is first saved as a file. While one cannot be saved, the tasks behind it are taken ahead of their turn.
"""

import logging
import math
import os
import sqlite3
import threading
from collections.abc import Awaitable, Callable, Generator
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from .bookmark import sync_folder
from .errors import Refused, Unreachable
from .model import Message, Result, Skipped
from .moments import steady_s
from .node import LONG_POLL_S, Node
from .readers import named_reader
from .record import Recorder
from .state import connect, lock

CarryOut = Callable[[bytes], Result | str | bytes | bool | None]

MAX_RESULT_BYTES = 512
SAVE_AGAIN_S = 10.0
SCHEMA = """
    CREATE TABLE IF NOT EXISTS bookmark (only INTEGER PRIMARY KEY, position TEXT);
    CREATE TABLE IF NOT EXISTS untold (task TEXT PRIMARY KEY, succeeded INTEGER, text TEXT);
    CREATE TABLE IF NOT EXISTS ahead (task TEXT PRIMARY KEY);
    INSERT OR IGNORE INTO bookmark VALUES (1, NULL);
"""

log = logging.getLogger("embermesh")


def run_tasks(
    path: str | os.PathLike[str],
    carry_out: CarryOut,
    *,
    socket: str | os.PathLike[str] | None = None,
    save_in: str | os.PathLike[str] | None = None,
) -> NoReturn:
    """Calls `carry_out` with the body of each task, for ever, and keeps its place in the file at `path`.

    The task's issuer gets the text or `Result` that `carry_out` returns. If it raises or returns False, the task has
    failed.

    Other messages are saved in the folder `save_in`, by default `PATH.received`. Each file is named by its message's id,
    followed by the name that its source gave it, if any.

    It raises `Refused` if another application owns the inbox, as a second copy with another file does.
    """
    lock(Path(path))
    path = Path(path).absolute()  # A task may change the working directory.
    state, recorder = connect(path, SCHEMA), Recorder(f"{path}.ids")
    node = named_reader(path, socket, "inbox", _position_in(state), ousts_nameless=True)
    folder, save_at, seen = Path(save_in or f"{path}.received").absolute(), 0.0, None
    while True:
        _acknowledge_ahead(node, state, recorder)
        tell_results(Node(socket, patience_s=0), state)
        if steady_s() >= save_at:
            if not take_one(node, state, recorder, carry_out, folder):
                save_at = steady_s() + SAVE_AGAIN_S
        elif not _take_one_ahead(node, state, recorder, carry_out):
            seen = _watch_for_tasks(node, state, recorder, seen, wait_s=max(0.0, save_at - steady_s()))


def take_one(node: Node, state: sqlite3.Connection, recorder: Recorder, carry_out: CarryOut, save_in: Path) -> bool:
    """Returns False if the next entry is a message that cannot be saved."""
    # One at a time, so that a task which expires or is cancelled while an earlier one runs is skipped.
    page = node.read_inbox(_position_in(state), most=1, wait_s=LONG_POLL_S, recorder=recorder)
    task, read_at = None, steady_s()
    for entry in page.items:
        if isinstance(entry, Message) and entry.class_ == "task":
            task = None if entry.id in _taken_ahead(state) else entry
        elif isinstance(entry, Message):
            try:
                _save(node, entry, save_in)
            except OSError as error:
                log.error("%s cannot be saved, and waits at the node: %s", entry.id, error)
                return False
    recorder.save(page.next)
    with state:
        state.execute("UPDATE bookmark SET position = ?", (page.next,))
        state.executemany("DELETE FROM ahead WHERE task = ?", [(entry.id,) for entry in page.items])
        if task:
            _note_start(state, task)
    if task:
        # The issuer gets its receipt however long the task takes, and the task starts however long the node is away.
        acknowledging = threading.Thread(target=lambda: node.read_inbox(page.next, most=0), daemon=True)
        acknowledging.start()
        _run(state, carry_out, task, read_at)
        acknowledging.join()
    return True


def _take_one_ahead(node: Node, state: sqlite3.Connection, recorder: Recorder, carry_out: CarryOut) -> bool:
    """Passes what has ended further on, or else runs the first task there. Returns whether there was either."""
    taken = _taken_ahead(state)
    # The node cannot know that a task which it has served never started, so few are asked for at first.
    for most in 2, 4, 16, 1000:
        page, read_at = node.read_inbox(_position_in(state), most=most, recorder=recorder), steady_s()
        entries = [entry for entry in page.items if entry.id not in taken]
        if skipped := [entry.id for entry in entries if isinstance(entry, Skipped)]:
            with suppress(Refused):
                node.disclaim(skipped)
        if tasks := _tasks_among(entries):
            _run_ahead(state, recorder, carry_out, tasks[0], read_at)
            return True
        _pass_skipped(node, state, recorder, skipped)
    listed, read_at = [], steady_s()
    with suppress(Refused):
        listed = node.tasks_in_turn(most=len(taken) + 1, recorder=recorder)
    if tasks := [task for task in listed if task.id not in taken]:
        _run_ahead(state, recorder, carry_out, tasks[0], read_at)
    return bool(tasks)


def _watch_for_tasks(node: Node, state: sqlite3.Connection, recorder: Recorder, seen: str | None, wait_s: float) -> str:
    """A read serves only one page. This has the node list the next task beyond that, and returns how far it has looked."""
    view = node.watch_inbox(seen, wait_s=wait_s)
    skipped = [entry.id for entry in view.items if isinstance(entry, Skipped) and not recorder.was_handed(entry.id)]
    _pass_skipped(node, state, recorder, skipped)
    if not (tasks := _tasks_among(view.items)):
        return view.next
    # One at a time, so that a task which ends while an earlier one runs has never been served.
    with suppress(Refused):
        node.claim_watched(_store_revised_position(node, state, recorder), tasks[0].next)
    return tasks[0].next


def _pass_skipped(node: Node, state: sqlite3.Connection, recorder: Recorder, skipped: list[str]) -> None:
    """Their sources get no report until they are acknowledged."""
    if skipped:
        recorder.save_skipped(skipped)
        with suppress(Refused):
            node.acknowledge_ahead(skipped, skipped=True)
            _store_revised_position(node, state, recorder)


def _tasks_among(entries: list[Message | Skipped]) -> list[Message]:
    return [entry for entry in entries if isinstance(entry, Message) and entry.class_ == "task"]


def _run_ahead(
    state: sqlite3.Connection, recorder: Recorder, carry_out: CarryOut, task: Message, read_at: float
) -> None:
    with state:
        state.execute("INSERT INTO ahead VALUES (?)", (task.id,))
        _note_start(state, task)
    recorder.save_ahead(task.id)
    _run(state, carry_out, task, read_at)


def _acknowledge_ahead(node: Node, state: sqlite3.Connection, recorder: Recorder) -> None:
    """If the node refuses, the tasks are acknowledged in their turn."""
    if tasks := _taken_ahead(state):
        with suppress(Refused):
            node.acknowledge_ahead(tasks)
            _store_revised_position(node, state, recorder)
            with state:
                state.execute("DELETE FROM ahead")


def _store_revised_position(node: Node, state: sqlite3.Connection, recorder: Recorder) -> str:
    """The next read from it acknowledges the messages that were named ahead of their turn."""
    position = node.read_inbox(_position_in(state), most=0, recorder=recorder).next
    recorder.save(position)
    with state:
        state.execute("UPDATE bookmark SET position = ?", (position,))
    return position


def _taken_ahead(state: sqlite3.Connection) -> set[str]:
    return {task for (task,) in state.execute("SELECT task FROM ahead")}


def _note_start(state: sqlite3.Connection, task: Message) -> None:
    state.execute("INSERT INTO untold VALUES (?, 0, 'interrupted; it may have run in part')", (task.id,))


def _run(state: sqlite3.Connection, carry_out: CarryOut, task: Message, read_at: float) -> None:
    # A slow disk or a suspend can outlast it.
    is_alive = task.age_s + steady_s() - read_at < (task.lifetime_s or math.inf)
    result = _result_of(carry_out, task) if is_alive else Result(False, "not started; its lifetime had ended")
    with state:
        state.execute("REPLACE INTO untold VALUES (?, ?, ?)", (task.id, result.succeeded, result.text))


def tell_results(node: Node, state: sqlite3.Connection) -> None:
    """A result that the node cannot take now waits here, so that a full store stops no task."""
    refused = set()
    for task, succeeded, text in state.execute("SELECT * FROM untold").fetchall():
        # The node has room for each issuer's results apart.
        if (issuer := task.split("-")[0]) in refused:
            continue
        try:
            node.finish(task, Result(bool(succeeded), text))
        except Unreachable:
            return
        except Refused as refusal:
            if refusal.retry:
                refused.add(issuer)
                continue
            log.error("cannot tell the result of %s: %s", task, refusal)
        with state:
            state.execute("DELETE FROM untold WHERE task = ?", (task,))


def _position_in(state: sqlite3.Connection) -> str | None:
    position: str | None = state.execute("SELECT position FROM bookmark").fetchone()[0]
    return position


def _result_of(carry_out: CarryOut, task: Message) -> Result:
    try:
        result = _as_result(carry_out(task.body or b""))
    except Exception as error:
        log.exception("task %s failed", task.id)
        result = Result(False, str(error) or type(error).__name__)
    return Result(result.succeeded, result.text.encode(errors="replace")[:MAX_RESULT_BYTES].decode(errors="ignore"))


def _as_result(said: object) -> Result:
    match said:
        case Result():
            return said
        case None | True | False:
            return Result(said is not False)
        case bytes():
            return Result(True, said.decode(errors="replace"))
        case Awaitable() | Generator():
            raise TypeError("the device's function returned before doing the work; it must not be async or yield")
    return Result(True, str(said))


def _save(node: Node, message: Message, folder: Path) -> None:
    """Returns once the file is whole and would survive a power cut."""
    folder.mkdir(exist_ok=True)
    draft = folder / ".draft"
    try:
        with draft.open("wb") as file:
            if message.body is None:
                node.download(message, file)
            else:
                file.write(message.body)
            file.flush()
            os.fsync(file.fileno())
        saved = draft.replace(folder / (f"{message.id}-{message.name}" if message.name else message.id))
    finally:
        draft.unlink(missing_ok=True)  # A file that does not fit must not leave the disk full.
    for changed in folder, folder.parent:
        sync_folder(changed)
    log.info("saved the %s message from node %d as %s", message.class_, message.source, saved)
