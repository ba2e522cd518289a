"""A device's task runner: gives each task to a program on its standard input, in order and never twice.

A task is noted, with the inbox position, in one transaction before it starts. So a crash cannot run it again, and
its issuer is told that it was interrupted.

An inbox has one reader, and a source hears `delivered` of whatever that reader passes. So every message that is not a
task is first saved, as a file named by its id.
"""

import argparse
import math
import os
import sqlite3
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from embermesh import Message, Node, Recorder, Refused, Result, Unreachable

MAX_RESULT_BYTES = 512
SCHEMA = """
    CREATE TABLE IF NOT EXISTS bookmark (only INTEGER PRIMARY KEY, position TEXT);
    CREATE TABLE IF NOT EXISTS untold (task TEXT PRIMARY KEY, succeeded INTEGER, text TEXT);
    INSERT OR IGNORE INTO bookmark VALUES (1, NULL);
"""


def run(command: Sequence[str], task: bytes) -> Result:
    try:
        ended = subprocess.run(command, input=task, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
    except OSError as error:
        return Result(False, f"cannot start the program: {error.strerror}")
    return Result(ended.returncode == 0, ended.stdout.strip()[-MAX_RESULT_BYTES:].decode(errors="ignore"))


def keep(node: Node, message: Message, folder: Path) -> None:
    """Returns once the file is whole and would survive a power cut."""
    folder.mkdir(exist_ok=True)
    draft = folder / ".draft"
    with draft.open("wb") as file:
        if message.body is None:
            node.download(message, file)
        else:
            file.write(message.body)
        file.flush()
        os.fsync(file.fileno())
    saved = draft.replace(folder / message.id)
    for changed in folder, folder.parent:
        descriptor = os.open(changed, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
    print(f"saved the {message.class_} message from node {message.source} as {saved}", file=sys.stderr)


def tell_results(node: Node, record: sqlite3.Connection) -> None:
    """A result that the node cannot take now waits here, so that a full store stops no task."""
    refused = set()
    for task, succeeded, text in record.execute("SELECT * FROM untold").fetchall():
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
            print(f"cannot tell the result of {task}: {refusal}", file=sys.stderr)
        with record:
            record.execute("DELETE FROM untold WHERE task = ?", (task,))


def take_one(
    node: Node, record: sqlite3.Connection, recorder: Recorder, command: Sequence[str], others: Path = Path("received")
) -> None:
    # One at a time, so that a task which expires or is cancelled while an earlier one runs is skipped.
    (position,) = record.execute("SELECT position FROM bookmark").fetchone()
    page = node.read_inbox(position, most=1, wait_s=30, recorder=recorder)
    task = None
    for entry in page.items:
        if isinstance(entry, Message) and entry.class_ == "task":
            task = entry
        elif isinstance(entry, Message):
            keep(node, entry, others)
    recorder.save(page.next)
    with record:
        record.execute("UPDATE bookmark SET position = ?", (page.next,))
        if task:
            record.execute("INSERT INTO untold VALUES (?, 0, 'interrupted; it may have run in part')", (task.id,))
    if task:
        # The issuer gets its receipt however long the task takes, and the task starts however long the node is away.
        with ThreadPoolExecutor() as pool:
            running = pool.submit(run, command, task.body or b"")
            node.read_inbox(page.next, most=0)
        result = running.result()
        with record:
            record.execute("REPLACE INTO untold VALUES (?, ?, ?)", (task.id, result.succeeded, result.text))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", help="by default $EMBERMESH_SOCKET, or /run/embermesh/api.sock")
    parser.add_argument("--record", required=True, help="an SQLite file for this program's own record")
    parser.add_argument(
        "--save", type=Path, help="a folder for messages that are not tasks; by default RECORD.received"
    )
    parser.add_argument("command", nargs="+", help="the program that carries out a task; it fails by its exit status")
    args = parser.parse_args()

    node, record = Node(args.socket, patience_s=math.inf), sqlite3.connect(args.record)
    record.executescript(SCHEMA)
    recorder = Recorder(f"{args.record}.ids")
    while True:
        tell_results(Node(args.socket, patience_s=0), record)
        take_one(node, record, recorder, args.command, args.save or Path(f"{args.record}.received"))


if __name__ == "__main__":
    main()
