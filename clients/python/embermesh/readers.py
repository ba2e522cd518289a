"""The names under which `run_tasks` and an `Outbox` read, so that a node tells two copies of a program apart."""

import hashlib
import json
import math
import os
from contextlib import suppress
from pathlib import Path
from typing import Literal

from .bookmark import FileBookmark
from .node import Node
from .state import is_locked_by_another

SHOWN_CHARACTERS = 45  # A name may have 200 bytes.


def named_reader(
    path: Path,
    socket: str | os.PathLike[str] | None,
    log: Literal["inbox", "reports"],
    position: str | None,
    *,
    ousts_nameless: bool,
) -> Node:
    """A reader that is named after `path`. It takes the log from any name that the file had before a move."""
    place, last = path.resolve(), FileBookmark(f"{path}.reader")
    try:
        places = [Path(json.loads(line)) for line in (last.load() or "").splitlines()]
    except ValueError:
        places = []
    node = Node(socket, patience_s=math.inf, reader=_name_of(place))
    owner = node.status().get(f"{log}_owner")
    has_moved = any(it != place and owner == _name_of(it) and not is_locked_by_another(it, path) for it in places)
    if has_moved or (ousts_nameless and owner == ""):
        node.take_over(log, position)  # To resign in the owner's name would free its other log too.
    if place not in places:
        with suppress(OSError):  # It is needed only after a move.
            last.save("\n".join(json.dumps(str(it)) for it in [*places, place]))
    return node


def _name_of(path: Path) -> str:
    place = os.fsencode(path)
    return f"{place.decode(errors='replace')[-SHOWN_CHARACTERS:]}#{hashlib.sha256(place).hexdigest()[:8]}".strip()
