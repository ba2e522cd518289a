"""Where an application keeps its position in the inbox or the reports."""

import os
from pathlib import Path
from typing import Protocol

from .volatile import ensure_lasting


class Bookmark(Protocol):
    def load(self) -> str | None:
        """The saved position, or None if there never was one."""

    def save(self, position: str) -> None:
        """Must not return until the position would survive a crash."""


class FileBookmark:
    """A position in a small file. A crash leaves the old one or the new one. A place in memory is refused."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path)
        ensure_lasting(self.path)

    def load(self) -> str | None:
        try:
            return self.path.read_text(encoding="utf-8").strip()
        except FileNotFoundError:
            return None

    def save(self, position: str) -> None:
        write_durably(self.path, position)


def write_durably(path: Path, text: str) -> None:
    draft = path.with_name(path.name + ".new")
    with draft.open("w", encoding="utf-8") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync_folder(path.parent)


def sync_folder(path: Path) -> None:
    folder = os.open(path, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
