"""The names under which `run_tasks` and an `Outbox` read, so that a node tells two copies of a program apart."""

import fcntl
import hashlib
import json
import math
import os
import struct
import sys
import zlib
from contextlib import suppress
from pathlib import Path
from typing import Literal

from .bookmark import FileBookmark
from .errors import Error
from .node import Node, default_socket
from .state import is_locked_by_another

SHOWN_CHARACTERS = 45  # A name may have 200 bytes.
BYTE_LOCK = struct.Struct("hhqqi0q")  # Linux's `struct flock`.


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
    if log == "inbox" and _has_a_namesake(place, Path(socket or default_socket())):
        raise Error(f"another copy of this program, perhaps in another container, reads the inbox as {place}")
    has_moved = any(it != place and owner == _name_of(it) and not is_locked_by_another(it, path) for it in places)
    if has_moved or (ousts_nameless and owner == ""):
        node.take_over(log, position)  # To resign in the owner's name would free its other log too.
    if place not in places:
        with suppress(OSError):  # It is needed only after a move.
            last.save("\n".join(json.dumps(str(it)) for it in [*places, place]))
    return node


def _has_a_namesake(place: Path, socket: Path) -> bool:
    """Containers can have different files at one path. They share the socket's folder, so each locks one byte of that.

    A folder takes only shared locks, so this asks whether an exclusive one would meet another.
    """
    if sys.platform == "linux":
        with suppress(OSError):
            folder = os.open(socket.parent, os.O_RDONLY)  # It stays open until the program ends.
            byte = os.SEEK_SET, zlib.crc32(os.fsencode(place / socket.name)), 1, 0
            fcntl.fcntl(folder, fcntl.F_OFD_SETLK, BYTE_LOCK.pack(fcntl.F_RDLCK, *byte))
            met, *_ = BYTE_LOCK.unpack(fcntl.fcntl(folder, fcntl.F_OFD_GETLK, BYTE_LOCK.pack(fcntl.F_WRLCK, *byte)))
            if met != fcntl.F_UNLCK:
                os.close(folder)
                return True
    return False


def _name_of(path: Path) -> str:
    place = os.fsencode(path)
    return f"{place.decode(errors='replace')[-SHOWN_CHARACTERS:]}#{hashlib.sha256(place).hexdigest()[:8]}".strip()
