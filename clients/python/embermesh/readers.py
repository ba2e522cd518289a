"""The names under which `run_tasks` and an `Outbox` read, so that a node tells two copies of a program apart."""

import hashlib
import math
import os
from contextlib import suppress
from pathlib import Path
from typing import Literal

from .bookmark import FileBookmark
from .node import Node

SHOWN_CHARACTERS = 45  # A name may have 200 bytes.


def named_reader(
    path: Path, socket: str | os.PathLike[str] | None, log: Literal["inbox", "reports"], *, ousts_nameless: bool
) -> Node:
    """A reader that is named after `path`. It frees the log of the name that the file had before it was moved."""
    place = os.fsencode(path.resolve())
    name = f"{place.decode(errors='replace')[-SHOWN_CHARACTERS:]}#{hashlib.sha256(place).hexdigest()[:8]}".strip()
    node, last = Node(socket, patience_s=math.inf, reader=name), FileBookmark(f"{path}.reader")
    owner, former = node.status().get(f"{log}_owner"), last.load()
    if owner not in (None, name) and (owner == former or (owner == "" and ousts_nameless)):
        Node(socket, patience_s=math.inf, reader=owner).resign()
    if former != name:
        with suppress(OSError):  # It is needed only after a move.
            last.save(name)
    return node
