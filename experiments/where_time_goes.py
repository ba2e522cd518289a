"""Accounts for the time of a run, for journal/where-the-time-goes.md.

    python experiments/where_time_goes.py watch SAMPLES BINARY run WORKLOAD --out RECORD
    python experiments/where_time_goes.py table WORKLOAD RECORD [SAMPLES]

`watch` plays a run on real processes, and samples each node's threads. `table` needs the reference judge's folder on
PYTHONPATH, for the floors.
"""

import csv
import importlib
import re
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

SAMPLE_EVERY_S = 1
WINDOW_S = 10  # of air.csv
MARKS = {"half": 50, "90%": 90, "99%": 99, "last": 100}


def node_processes() -> dict[int, Path]:
    nodes = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if found := re.search(r"\0node\0--settings\0.*/nodes-\w+/(\d+)/", (process / "cmdline").read_text()):
                nodes[int(found[1])] = process
        except OSError:
            continue
    return nodes


def thread_times(process: Path) -> Iterator[tuple[float, float, bool]]:
    """Each thread's seconds on a processor and in the queue for one, and whether it is waiting for its disk."""
    for thread in (process / "task").iterdir():
        running_ns, queued_ns, _ = (thread / "schedstat").read_text().split()
        state = (thread / "stat").read_text().rpartition(") ")[2][0]
        yield int(running_ns) / 1e9, int(queued_ns) / 1e9, state == "D"


def watch(samples: Path, command: list[str]) -> int:
    run = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    assert run.stderr
    zero = 0.0
    for line in run.stderr:
        if clock := re.match(r"(\d+) of \d+ s", line):
            zero = time.monotonic() - int(clock[1])
            break
    threading.Thread(target=sys.stderr.writelines, args=[run.stderr], daemon=True).start()
    nodes = node_processes()
    with samples.open("w") as file:
        rows = csv.writer(file)
        rows.writerow(["t_s", "node", "running_s", "queued_s", "on_disk"])
        while run.poll() is None:
            began = time.monotonic()
            for node, process in nodes.items():
                try:
                    running, queued, on_disk = zip(*thread_times(process), strict=True)
                except (OSError, ValueError):
                    continue
                rows.writerow([f"{time.monotonic() - zero:.2f}", node, sum(running), sum(queued), int(any(on_disk))])
            time.sleep(max(0, began + SAMPLE_EVERY_S - time.monotonic()))
    return run.returncode


def show(title: str, rows: pd.DataFrame) -> None:
    print(f"\n{title}\n{rows.round(2).to_string()}")


def marks(rows: dict[str, pd.Series]) -> pd.DataFrame:
    cells = {name: [it.mean(), *np.percentile(it, list(MARKS.values()), method="higher")] for name, it in rows.items()}
    return pd.DataFrame(cells, ["mean", *MARKS]).T


def air_shares(air: pd.DataFrame, nodes: pd.DataFrame, from_s: float, until_s: float) -> pd.DataFrame:
    """Percent of the whole windows in that time, for the mean radio of each role and for its busiest."""
    first, last = from_s // WINDOW_S * WINDOW_S, max(until_s // WINDOW_S, from_s // WINDOW_S + 1) * WINDOW_S
    air = air[air.start_s.between(first, last, inclusive="left")]
    air = air.assign(sending=air.sending_s, receiving=air.busy_s - air.sending_s, silenced=air.overheard_s)
    each = air.groupby([air.node.map(nodes.role).rename("role"), "radio", "node"])[["sending", "receiving", "silenced"]]
    shares = each.sum() * 100 / (last - first)
    mean = shares.groupby(["role", "radio"]).sum().div(nodes.role.value_counts(), axis=0, level="role")
    return mean.assign(idle=100 - mean.sum(axis=1), busiest=shares.sum(axis=1).groupby(["role", "radio"]).max())


def processor_shares(samples: pd.DataFrame, nodes: pd.DataFrame, from_s: float, until_s: float) -> pd.DataFrame:
    each = samples[samples.t_s.between(from_s, until_s)].groupby("node")
    spent = each.last() - each.first()
    shares = {"computing": spent.running_s / spent.t_s, "queued": spent.queued_s / spent.t_s}
    by_role = (pd.DataFrame(shares | {"on disk": each.on_disk.mean()}) * 100).groupby(nodes.role)
    return by_role.mean().join(by_role.max().add_suffix(", most"))


def heal(workload: Any, backlog: pd.DataFrame, floor: Any) -> tuple[float, float]:
    """Shows how the sources of a backlog finish. Returns the times of the heal, and of the 90% mark."""
    heal_s = backlog.floor.mode()[0]
    backlog = backlog.assign(after=backlog.done - heal_s)
    sources = backlog.groupby("src").agg(
        first=("after", "min"), last=("after", "max"), hops=("hops", "mean"), post=("dst", "first")
    )
    print(f"\nThe least drain that the links allow is {floor.drain_seconds(workload, backlog, heal_s):.1f} s.")
    show("Seconds from the heal to each source's reading", marks({it: sources[it] for it in ("first", "last")}))
    most_s = sources["last"].quantile(0.9)
    by_post = sources.assign(in_tail=sources["last"] > most_s).groupby("post")
    show("By post", by_post.agg({"hops": ["size", "mean"], "first": "median", "last": "max", "in_tail": "sum"}))
    show("The tail and the rest", sources.groupby(sources["last"] > most_s)[["hops", "first", "last"]].mean())
    return heal_s, heal_s + most_s


def table(folder: Path, record_folder: Path, samples: Path | None = None) -> None:
    floor, record, workload = map(importlib.import_module, ("floor", "record", "workload"))
    played = workload.Workload(folder)
    run = record.Record(played, record_folder)
    m = run.messages[np.isfinite(run.messages.accepted)].copy()
    m["sent"] = m.accepted.clip(lower=0)
    m["floor"] = floor.earliest_arrival(played, m, m.sent)
    m["done"] = np.where(np.isfinite(m.delivered), m.delivered, m.latest_end.clip(upper=played.duration_s))
    m = m[m.floor < m.latest_end]
    for kind, it in m[m.due_s >= 0].groupby("kind"):
        over = (it.done - it.floor).clip(lower=0)
        waits = {"wait": it.done - it.sent, "floor": it.floor - it.sent, "over the floor": over}
        show(f"{kind}: {len(it)} could arrive, and {np.isinf(it.delivered).sum()} did not", marks(waits))
        slow = over > over.quantile(0.99)
        print(f"The slowest 1% came from {it.src[slow].nunique()} sources, by {it.hops[slow].mean():.1f} hops;")
        print(f"the rest by {it.hops[~slow].mean():.1f}.")
    backlog = m[m.due_s < 0]
    from_s, until_s = heal(played, backlog, floor) if len(backlog) else (0, m.sent.max())
    nodes = played.nodes.set_index("node")
    show(f"Radios, % of {from_s:.0f} to {until_s:.0f} s", air_shares(run.air, nodes, from_s, until_s))
    if samples:
        show("Processes, % of that time", processor_shares(pd.read_csv(samples), nodes, from_s, until_s))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["watch", samples, *command] if command:
            sys.exit(watch(Path(samples), command))
        case ["table", *paths] if len(paths) in (2, 3):
            table(*map(Path, paths))
        case _:
            sys.exit(__doc__)
