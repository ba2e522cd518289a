"""A device's task runner: gives each task to a program on its standard input, in order and never twice.

The end of the program's output goes back to the task's issuer. Every message that is not a task is saved as a file.
"""

import argparse
import logging
import subprocess
from collections.abc import Sequence

from embermesh import Result, run_tasks
from embermesh.device import MAX_RESULT_BYTES


def run(command: Sequence[str], task: bytes) -> Result:
    try:
        ended = subprocess.run(command, input=task, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
    except OSError as error:
        return Result(False, f"cannot start the program: {error.strerror}")
    return Result(ended.returncode == 0, ended.stdout.strip()[-MAX_RESULT_BYTES:].decode(errors="ignore"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", help="by default $EMBERMESH_SOCKET, or /run/embermesh/api.sock")
    parser.add_argument("--record", required=True, help="an SQLite file for this program's own record")
    parser.add_argument("--save", help="a folder for messages that are not tasks; by default RECORD.received")
    parser.add_argument("command", nargs="+", help="the program that carries out a task; it fails by its exit status")
    args = parser.parse_args()

    logging.basicConfig(level=logging.INFO, format="%(message)s")
    run_tasks(args.record, lambda task: run(args.command, task), socket=args.socket, save_in=args.save)


if __name__ == "__main__":
    main()
