"""How an `Outbox` hears the node's reports, of which several outboxes on one node must not rob each other."""

import logging
import os
import re
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from .bookmark import FileBookmark
from .errors import Refused
from .model import Report
from .node import Node
from .readers import named_reader

LOOK_AGAIN_S = 10.0

log = logging.getLogger("embermesh")


class Forgiving(FileBookmark):
    """A damaged position counts as none, which only repeats some reports."""

    def load(self) -> str | None:
        with suppress(ValueError, OSError):
            if (position := super().load()) is None or re.fullmatch(r"[\w.-]+", position, re.ASCII):
                return position
        log.error("%s is damaged, so some reports may come again", self.path)
        return None


class Reporter:
    """The first outbox on a node owns its reports, and the others watch them."""

    def __init__(
        self, path: Path, socket: str | os.PathLike[str] | None, on_report: Callable[[Report], object]
    ) -> None:
        self._path, self._socket, self._on_report = path, socket, on_report
        self._read, self._watched = Forgiving(f"{path}.reports"), Forgiving(f"{path}.watched")
        # The node refuses messages because their owner reads no reports.
        self.is_owner_gone = threading.Event()
        # It owns the reports or has saved where to watch from, so a later run hears those that come from now on.
        self.has_a_place = threading.Event()

    def run(self) -> None:
        position = self._read.load()
        # An outbox of 0.5.0 read with no name.
        node = named_reader(self._path, self._socket, "reports", position, ousts_nameless=position is not None)
        while True:
            try:
                node.read_reports(self._read.load(), most=0)
                self.has_a_place.set()
                for report in node.follow_reports(self._read):
                    self._tell(report)
            except Refused as refusal:
                if refusal.cause != "not_owner":
                    raise
            self._watch(node)

    def _watch(self, node: Node) -> None:
        after = self._watched.load()
        view = node.watch_reports(after, wait_s=LOOK_AGAIN_S if after and self.has_a_place.is_set() else 0)
        for report in view.items:
            if not report.may_be_outdated:
                self._tell(report)
        if view.next != after:
            self._watched.save(view.next)
        self.has_a_place.set()
        if self.is_owner_gone.is_set():
            node.take_over("reports", self._read.load())
            self.is_owner_gone.clear()

    def _tell(self, report: Report) -> None:
        try:
            self._on_report(report)
        except Exception:
            log.exception("on_report failed for %s", report.id)
