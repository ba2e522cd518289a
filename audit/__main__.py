"""Audits embermesh's promises from outside. docs/internals/audit.md describes it."""

import argparse
import signal
import sys
import time
from pathlib import Path

from . import loopback, record
from .fleet import MODEMS, Fleet, Kit
from .history import History
from .load import Load
from .verdict import judge


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = top.add_subparsers(dest="command", required=True)

    local = commands.add_parser("local", help="run, break and check a fleet on loopback")
    local.add_argument("embermesh", type=Path, help="the binary")
    local.add_argument("out", type=Path, help="a new folder, for the record and logs")
    local.add_argument("--seed", type=int, default=1, help="picks the faults' victims")
    local.add_argument("--rounds", type=int, default=1, help="75 s of faults each")
    local.add_argument("--outage-s", type=float, default=0, help="then stop a post so long, under load")
    local.add_argument("--reboots", action="store_true", help="give each start a boot id of its own")
    local.add_argument("--upgrade-from", type=Path, help="begin on this binary, and upgrade under load")
    local.add_argument(
        "--burnt-s", type=float, default=0, help="at last, burn a post, and start it empty so much later"
    )
    local.add_argument("--radio", choices=["ip", *MODEMS], default="ip", help="modems get a lighter load")
    local.add_argument("--sleep", action="store_true", help="let the sensors sleep, under a lighter load")
    local.add_argument("--varied", action="store_true", help="add bodies that pack, orders, and more for any post")

    enrol = commands.add_parser("enrol", help="enrol a fleet for separate machines")
    enrol.add_argument("embermesh", type=Path, help="the binary")
    enrol.add_argument("fleet", type=Path, help="a new folder")
    enrol.add_argument("addresses", nargs="+", help="HOST:PORT of nodes 1 to 12")

    replace = commands.add_parser("replace", help="enrol a lost node's successor")
    replace.add_argument("embermesh", type=Path, help="the binary")
    replace.add_argument("fleet", type=Path)
    replace.add_argument("node", type=int)

    load = commands.add_parser("load", help="drive a running fleet and record it")
    load.add_argument("fleet", type=Path)
    load.add_argument("record", type=Path, help="a new file")
    load.add_argument("--seconds", type=float, default=300)
    load.add_argument("--seed", type=int, default=1, help="picks the applications' ways")

    check = commands.add_parser("check", help="check a record")
    check.add_argument("files", type=Path, nargs="+", help="the record, and the faults")
    return top


def check(files: list[Path]) -> int:
    return judge(History(record.read(files)))


def main() -> int:
    options = parser().parse_args()
    # Unwinding is what stops the nodes.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    match options.command:
        case "local":
            options.out.mkdir(parents=True)
            path = options.out / "record.jsonl"
            recorder = record.Recorder(path)
            binary = options.embermesh.resolve()
            trial = loopback.Trial(
                options.seed,
                options.rounds,
                options.outage_s,
                options.reboots,
                options.upgrade_from,
                options.burnt_s,
                Kit(options.radio, options.sleep, options.varied),
            )
            loopback.run(binary, options.out, recorder, trial)
            return check([path])
        case "enrol":
            Fleet.enrol(options.embermesh.resolve(), options.fleet, options.addresses, Kit())
        case "replace":
            Fleet(options.fleet).replace(options.embermesh.resolve(), options.node)
        case "load":
            load = Load(Fleet(options.fleet), record.Recorder(options.record), options.seed)
            load.start()
            time.sleep(options.seconds)
            load.drain()
        case "check":
            return check(options.files)
    return 0


if __name__ == "__main__":
    sys.exit(main())
