"""What the applications sent and got back, and the faults: one JSON event a line."""

import hashlib
import json
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Json = dict[str, Any]

_EPOCH_S = time.time() - time.monotonic()


def now() -> float:
    """Unix time that does not jump, so faults noted elsewhere can be lined up."""
    return _EPOCH_S + time.monotonic()


def digest(body: bytes) -> str:
    return hashlib.blake2b(body, digest_size=12).hexdigest()


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("x", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()
        self.events: list[Json] = []

    def note(self, event: str, node: int, /, **details: object) -> None:
        with self._lock:
            line = {"t": now(), "event": event, "node": node} | details
            self.events.append(line)
            self._file.write(json.dumps(line) + "\n")


def read(paths: Iterable[Path]) -> list[Json]:
    events = [json.loads(line) for path in paths for line in path.read_text(encoding="utf-8").splitlines()]
    return sorted(events, key=lambda event: event["t"])
