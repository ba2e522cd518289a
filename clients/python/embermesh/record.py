"""The application's record of what it has been served, from which a node that has lost its disk settles its doubts.

The file is a line of JSON for each save. The Rust client and `embermesh recv` keep the same file.
"""

import hashlib
import json
import os
from collections import deque
from dataclasses import dataclass, field, replace
from itertools import chain
from pathlib import Path

from .bookmark import write_durably
from .model import Json
from .volatile import ensure_lasting

PIECE_BYTES = 2048
MOST_RUNS = 16_384  # When the newer half of the record has more runs of ids than this, the older half is forgotten.
REWRITE_AFTER_BYTES = 256 << 10
SUM_FIELD = ',"sum":'  # Begins a line's last field, a checksum of all before it. The lines of 0.3.0 have none.


class Runs:
    """Ids, as runs of consecutive numbers in each flow."""

    def __init__(self) -> None:
        self._by_flow: dict[str, list[tuple[int, int]]] = {}

    def add(self, runs: dict[str, int]) -> None:
        for first_id, count in runs.items():
            flow, number = first_id.rsplit("-", 1)
            self._by_flow.setdefault(flow, []).append((int(number), int(number) + count))

    def remove(self, runs: dict[str, int]) -> None:
        for first_id, count in runs.items():
            flow, number = first_id.rsplit("-", 1)
            low, high = int(number), int(number) + count
            if flow in self._by_flow:
                parts = (((start, min(end, low)), (max(start, high), end)) for start, end in self._by_flow.pop(flow))
                if left := [(start, end) for start, end in chain.from_iterable(parts) if start < end]:
                    self._by_flow[flow] = left

    def __contains__(self, message_id: str) -> bool:
        flow, _, number = message_id.rpartition("-")
        return number.isdecimal() and any(start <= int(number) < end for start, end in self._by_flow.get(flow, ()))

    def to_json(self) -> dict[str, int]:
        for flow, runs in self._by_flow.items():
            joined: list[tuple[int, int]] = []
            for start, end in sorted(runs):
                if joined and start <= joined[-1][1]:
                    joined[-1] = (joined[-1][0], max(joined[-1][1], end))
                else:
                    joined.append((start, end))
            self._by_flow[flow] = joined
        return {f"{flow}-{start}": end - start for flow, runs in self._by_flow.items() for start, end in runs}


@dataclass
class Half:
    """`covers_s` is how long it was being filled with no entry missed, or None if that was since the first entry."""

    covers_s: float | None = 0.0
    had: Runs = field(default_factory=Runs)
    skipped: Runs = field(default_factory=Runs)
    # Messages that the application was handed, and may have acted on, but that are not in `had` yet.
    unsure: Runs = field(default_factory=Runs)
    last_tasks: dict[str, str] = field(default_factory=dict)

    def note(self, entry: Json) -> None:
        if entry["kind"] == "skipped":
            self.skipped.add({entry["id"]: 1})
            return
        self.had.add(_run_of(entry))
        if entry["class"] == "task":
            *ends, start, number = entry["id"].split("-")
            self.last_tasks[str(entry["source"])] = "-".join([*ends, entry.get("later_start", start), number])

    def merge(self, later: Json) -> None:
        self.covers_s = later["covers_s"]
        self.had.add(later["had"])
        self.skipped.add(later["skipped"])
        self.unsure.add(later.get("unsure", {}))
        self.unsure.remove(later["had"])
        self.last_tasks |= {task.split("-")[0]: task for task in later["last_tasks"]}

    def to_json(self) -> Json:
        runs = {"had": self.had.to_json(), "skipped": self.skipped.to_json()}
        if unsure := self.unsure.to_json():
            runs["unsure"] = unsure
        return {"covers_s": self.covers_s, **runs, "last_tasks": list(self.last_tasks.values())}


class Recorder:
    """Keeps the record in a file, which must not be lost with the node's data folder.

    A file that is missing or damaged gives a record that begins now, which is safe.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = Path(path)
        ensure_lasting(self._path)
        self._halves = [Half(), Half()]
        # The entries from `from` to `next`. They count only once the application shows that it stored `next`.
        self._last_save = Half()
        # The application has `from` or `next`, since a crash can come between this save and its own.
        self._place: Json = {"from": None, "next": None, "start": "", "uptime_s": 0.0}
        self._served: deque[Json] = deque()
        self._listed: list[Json] = []
        self._last_of_page: str | None = None
        self._file_bytes_left = self._load()

    def has_begun(self, position: str | None) -> bool:
        """Whether a read from `position` continues the record. Otherwise that begins with the read's page."""
        return position is not None and position in (self._place["from"], self._place["next"])

    def was_handed(self, message_id: str) -> bool:
        """Whether it shows that the application was handed this message, whatever became of it."""
        return any(message_id in part.had or message_id in part.unsure for part in (*self._halves, self._last_save))

    def handle_page(self, position: str | None, page: Json) -> Json | None:
        """Takes in the page that followed `position`. Returns the record if the node wants it presented."""
        if position == self._place["next"]:
            self._confirm_last_save()
        else:
            # The application asks for those entries again, so it does not have them.
            self._last_save, self._file_bytes_left = Half(), 0
        start, newer = page["next"].split(".")[0], self._halves[1]
        last_uptime_s = self._place["uptime_s"] if start == self._place["start"] else 0.0
        follows_on = page["follows_on"] or (not page["entries"] and position == page["next"])
        if not (follows_on and self.has_begun(position)):
            # What the record has is still true, but it may have missed entries, unless there have never been any.
            for half in self._halves:
                half.covers_s, half.last_tasks = 0.0, {}
            newer.covers_s = None if follows_on and position is None else 0.0
            self._file_bytes_left = 0
        elif newer.covers_s is not None:
            newer.covers_s += max(0.0, page["uptime_s"] - last_uptime_s)
        uptime_s = max(last_uptime_s, page["uptime_s"])
        self._place = {"from": position, "next": position, "start": start, "uptime_s": uptime_s}
        self._served, self._last_of_page = deque(page["entries"]), page["next"]
        return self._whole().to_json() if page["wants_record"] else None

    def handle_tasks_in_turn(self, tasks: list[Json]) -> None:
        self._listed = tasks

    def save(self, position: str) -> None:
        """Adds the entries of the last page up to `position`, and returns once that would survive a crash."""
        positions = [entry["next"] for entry in self._served]
        is_saved = position == self._place["next"] and self._file_bytes_left > 0
        if is_saved or position not in (*positions, self._last_of_page):
            return
        if position != self._place["next"]:
            self._confirm_last_save()
            self._place |= {"from": self._place["next"], "next": position}
        for _ in range(positions.index(position) + 1 if position in positions else len(positions)):
            self._last_save.note(self._served.popleft())
        self._append(self._line_of_last_save())

    def save_unsure(self) -> None:
        """Call it before the last page is acted on, so that after a crash no node calls its messages expired."""
        if messages := [entry for entry in self._served if entry["kind"] != "skipped"]:
            for entry in messages:
                self._last_save.unsure.add(_run_of(entry))
            self._append_for_good()

    def save_ahead(self, message_id: str) -> None:
        """Adds a message of the last page or list of tasks that the application has taken before its turn."""
        self._last_save.note(next(entry for entry in chain(self._served, self._listed) if entry["id"] == message_id))
        self._append_for_good()

    def save_skipped(self, message_ids: list[str]) -> None:
        """Like `save_ahead`, for entries that a page or a watch has shown as skipped."""
        self._last_save.skipped.add(dict.fromkeys(message_ids, 1))
        self._append_for_good()

    def _append_for_good(self) -> None:
        """Has the last save count whatever position is presented, as a line does once another follows it."""
        line = self._line_of_last_save()
        self._confirm_last_save()
        self._append(line + self._line_of_last_save())

    def _append(self, line: str) -> None:
        # After a failure the file may end in part of a line.
        bytes_left, self._file_bytes_left = self._file_bytes_left - len(line), 0
        if bytes_left > 0 and self._path.exists():
            with self._path.open("a", encoding="utf-8") as file:
                file.write(line)
                file.flush()
                os.fsync(file.fileno())
        else:
            self._rewrite()
        self._file_bytes_left = bytes_left if bytes_left > 0 else REWRITE_AFTER_BYTES

    def _load(self) -> int:
        """Returns how much may be appended to the file."""
        has_cut = False
        try:
            lines = self._path.read_bytes().splitlines(keepends=True)
            for number, line in enumerate(map(_sound_line, lines)):
                has_cut |= not line.get("exact") and _cut_runs_of_files(line["record"])
                self._confirm_last_save()
                if number < 2:
                    self._halves[line["half"]].merge(line["record"])
                else:
                    self._last_save.merge(line["record"])
                    self._halves[1].covers_s = self._last_save.covers_s
                if number > 0:  # One half alone reaches no position.
                    self._place = line["place"]
        except (FileNotFoundError, ValueError, LookupError, TypeError):
            lines = []
        if has_cut:
            # What was cut off may have had the ids of files that did come.
            for half in self._halves:
                half.covers_s = 0.0
            return 0
        return REWRITE_AFTER_BYTES - sum(map(len, lines[2:])) if lines and lines[-1].endswith(b"\n") else 0

    def _confirm_last_save(self) -> None:
        self._halves[1].merge(self._last_save.to_json() | {"covers_s": self._halves[1].covers_s})
        self._last_save = Half()

    def _whole(self) -> Half:
        whole, (older_s, newer_s) = Half(), (half.covers_s for half in self._halves)
        for half in self._halves:
            whole.merge(half.to_json())
        whole.covers_s = None if older_s is None or newer_s is None else older_s + newer_s
        return whole

    def _rewrite(self) -> None:
        newer = self._halves[1]
        if sum(len(runs.to_json()) for runs in (newer.had, newer.skipped, newer.unsure)) > MOST_RUNS:
            newer.last_tasks = self._whole().last_tasks
            self._halves = [newer, Half()]
        before = self._place | {"next": self._place["from"]}
        lines = [_line(index, before, half) for index, half in enumerate(self._halves)]
        write_durably(self._path, "".join(lines) + self._line_of_last_save())

    def _line_of_last_save(self) -> str:
        return _line(1, self._place, replace(self._last_save, covers_s=self._halves[1].covers_s))


def _run_of(message: Json) -> dict[str, int]:
    """The numbers that surely are this message's. A group's file takes only one, however long it is."""
    return {message["id"]: 1 if message["class"] == "bulk" else max(1, -(-message["bytes"] // PIECE_BYTES))}


def _cut_runs_of_files(record: Json) -> bool:
    """Those of 0.5.0 can have the ids of later files, so this leaves the first of each. Returns whether any had more."""
    has_cut = False
    for runs in record["had"], record.get("unsure", {}):
        long = [first_id for first_id in runs if "-bulk-" in first_id and runs[first_id] > 1]
        runs.update(dict.fromkeys(long, 1))
        has_cut |= bool(long)
    return has_cut


def _line(index: int, place: Json, half: Half) -> str:
    line = {"half": index, "place": place, "record": half.to_json(), "exact": True}
    return _with_sum(json.dumps(line, separators=(",", ":"))[:-1])


def _with_sum(fields: str) -> str:
    return f'{fields}{SUM_FIELD}"{hashlib.sha256(fields.encode()).hexdigest()[:8]}"}}\n'


def _sound_line(line: bytes) -> Json:
    text = line.decode()
    fields, has_sum, _ = text.rpartition(SUM_FIELD)
    if has_sum and _with_sum(fields) != text:
        raise ValueError("the line is damaged")
    return dict(json.loads(text))
