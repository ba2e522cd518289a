"""A sensor's queue on disk, from which each reading and alert is given to the node exactly once."""

import atexit
import json
import logging
import os
import sqlite3
import threading
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, Final, Literal

from . import moments
from .errors import Error, Refused
from .model import DAY_S, Accepted, Class, Json, Outgoing, Report, To
from .node import Node
from .reporting import Reporter
from .waiting import Waiting

Destination = To | Literal["all_posts"]

MOST_WAITING = 10_000  # Of each class. That is over three days of a reading every 30 s.
MOST_BYTES = {"alert": 2 << 10, "reading": 64 << 10}
RETRY_S = 1.0
AFTER_A_FAULT_S = 10.0
AT_EXIT_S = 5.0
# While one post's limit on alerts is used up, the other posts' copies wait for this long in all. The limit has room for
# one more alert each second, so each alert whose copies have left together adds a little more than that.
COPIES_AWAITED_S, AWAITED_PER_ALERT_S = 5.0, 1.25
ALL_POSTS: Final = "all_posts"
AWAITS_A_DECREE = {"no_post", "no_joint_key"}  # These refusals end when the mesh brings the node an announcement.
ADD = "INSERT INTO waiting (destination, class, body, lifetime_s, saved_at, crc)"
ADD_ONE = f"{ADD} VALUES (?, ?, ?, ?, ?, ?)"
# Only the numbers are grouped, since SQLite would sort the bodies in a temporary file.
FRONT_OF_EACH_LINE = """
    SELECT number, destination, body, class, lifetime_s, booking, saved_at, crc FROM waiting
    WHERE number IN (SELECT min(number) FROM waiting WHERE refusal IS NULL GROUP BY destination, class)
    ORDER BY class = 'alert' DESC, number
"""
READINGS_FROM = """
    SELECT number, destination, body, class, lifetime_s, booking, saved_at, crc FROM waiting
    WHERE number >= ? AND destination = ? AND class = 'reading' AND refusal IS NULL ORDER BY number LIMIT ?
"""
SET_BOOKING = "UPDATE waiting SET booking = ? WHERE number = ?"
# A batch's commit must fit the room that the file holds back for a full disk.
MOST_IN_A_BATCH, MOST_BATCH_BYTES = 200, 48 << 10

log = logging.getLogger("embermesh")


def _log_report(report: Report) -> None:
    level = logging.INFO if report.outcome == "delivered" else logging.WARNING
    log.log(level, "%s is %s", report.id, report.outcome)


class Outbox:
    """Saves readings and alerts in the file at `path`, and gives them to the node while the program runs.

    No call waits for the node, unless the file cannot be written. A program that ends waits up to 5 s for the node to
    take what is left, and sends the rest after its next start. The outbox also reads the node's reports, which would
    otherwise fill its store, and passes each to `on_report` on another thread.
    """

    def __init__(
        self,
        path: str | os.PathLike[str],
        *,
        socket: str | os.PathLike[str] | None = None,
        on_report: Callable[[Report], object] = _log_report,
    ) -> None:
        path = Path(path).absolute()  # The program may change its working directory.
        self._waiting, self._reporter = Waiting(path), Reporter(path, socket, on_report)
        # It makes each call once, so that a refused reading holds up no alert.
        self._node = Node(socket, patience_s=0)
        self._tries: dict[int, Json] = {}
        self._batch_sizes: dict[To, int] = {}
        self._limited: set[int] = set()
        self._awaits_copies_until: float | None = None
        self._has_more, self._has_sent = threading.Event(), False
        for work in self._hand_over, self._reporter.run:
            threading.Thread(target=_keep_up, args=(work,), daemon=True).start()
        atexit.register(self._linger)

    def send(self, body: bytes | str, *, to: To = "any_post", lifetime_s: float = DAY_S) -> bool:
        """Saves a reading. Returns False if 10,000 readings already wait, or neither the file nor the node takes it."""
        return self._add(to, "reading", body, lifetime_s)

    def alert(self, body: bytes | str, *, lifetime_s: float = DAY_S) -> bool:
        """Like `send`, for an alert to every post. It passes the readings that wait."""
        return self._add(ALL_POSTS, "alert", body, lifetime_s)

    def _add(self, to: Destination, class_: Class, body: bytes | str, lifetime_s: float) -> bool:
        body = body.encode() if isinstance(body, str) else body
        if len(body) > MOST_BYTES[class_]:
            raise ValueError(f"this {class_} has {len(body)} bytes, and may have {MOST_BYTES[class_]}")
        if not 1 <= lifetime_s <= 30 * DAY_S:
            raise ValueError("a lifetime must be from 1 s to 30 days")
        try:
            return self._save(to, class_, body, lifetime_s)
        except (sqlite3.Error, OSError) as error:
            log.error("this %s cannot be saved, so the node is offered it only once: %s", class_, error)
            return self._offer_unsaved(to, class_, body, lifetime_s)

    def _save(self, to: Destination, class_: Class, body: bytes, lifetime_s: float) -> bool:
        [(waiting,)] = self._waiting.sql("SELECT count(*) FROM waiting WHERE class = ?", class_)
        if waiting >= MOST_WAITING:
            log.error("this %s was not saved, because %d already wait for the node", class_, waiting)
            return False
        self._waiting.add(ADD_ONE, *_with_crc(to, class_, body, float(lifetime_s), moments.now()))
        self._has_more.set()
        return True

    def _offer_unsaved(self, to: Destination, class_: Class, body: bytes, lifetime_s: float) -> bool:
        """The node has a disk of its own, so a full or broken one here need not silence the sensor."""
        try:
            destinations: list[To] = [*self._node.posts()] if to == ALL_POSTS else [to]
            answers = self._node.send_batch([_message(one, class_, body, lifetime_s) for one in destinations])
        except Error:
            return False
        return any(isinstance(answer, Accepted) for answer in answers)

    def _linger(self) -> None:
        """Without this, a program that sends one reading and ends might never hand any over."""
        until = time.monotonic() + AT_EXIT_S
        with suppress(sqlite3.Error, OSError):
            while self._waiting.sql(FRONT_OF_EACH_LINE) and time.monotonic() < until:
                time.sleep(0.05)
        if self._has_sent:
            self._reporter.has_a_place.wait(max(0, until - time.monotonic()))

    def _hand_over(self) -> None:
        has_warned = False
        while True:
            self._has_more.clear()
            fronts, has_moved = self._waiting.sql_when_sound(FRONT_OF_EACH_LINE), False
            for step in self._steps_for(fronts):
                try:
                    has_moved |= step()
                except Error as error:
                    if not has_warned:
                        log.warning("messages wait for the node: %s", error)
                    has_warned = True
            if not fronts:
                has_warned = False
            if not has_moved:
                self._has_more.wait(RETRY_S if fronts else None)

    def _steps_for(self, fronts: list[Any]) -> list[Callable[[], bool]]:
        """An alert's copies go in one call. That gives them one date, by which posts know them for one alert."""
        steps: list[Callable[[], bool]] = []
        alerts: dict[tuple[str, bytes], dict[int, Outgoing]] = {}
        for row in fronts:
            number, to, body, class_, lifetime_s, booking, saved_at, _ = row
            saved = class_, body, lifetime_s, saved_at
            if not _is_sound(row):
                log.error("a saved %s is damaged, and so is lost", class_)
                steps.append(partial(self._forget, number))
            elif to == ALL_POSTS:
                steps.append(partial(self._address, number, saved))
            elif class_ == "alert":
                if not alerts:
                    steps.append(partial(self._offer_alerts, alerts))
                alerts.setdefault((saved_at, body), {})[number] = _message(to, class_, body, lifetime_s, booking)
            else:
                steps.append(partial(self._offer_readings, number, to))
        if not alerts:
            self._awaits_copies_until = None
        return steps

    def _offer_alerts(self, alerts: dict[tuple[str, bytes], dict[int, Outgoing]]) -> bool:
        """A line that is behind catches up before the others go on, unless more than the limit on alerts holds it up."""
        for (saved_at, _), copies in alerts.items():
            has_moved = self._offer(copies, dict.fromkeys(copies, saved_at))
            if self._awaits_copies_until and len(copies) > 1 and has_moved and self._limited.isdisjoint(copies):
                until = self._awaits_copies_until + AWAITED_PER_ALERT_S
                self._awaits_copies_until = min(until, time.monotonic() + COPIES_AWAITED_S)
            if has_moved or self._awaits_the_limit(copies):
                return has_moved
        return False

    def _awaits_the_limit(self, copies: dict[int, Outgoing]) -> bool:
        return not self._limited.isdisjoint(copies) and time.monotonic() < (self._awaits_copies_until or 0)

    def _address(self, number: int, saved: tuple[Class, bytes, float, str]) -> bool:
        """Replaces an alert with one for each post, if the node knows of any."""
        if not (posts := self._node.posts()):
            return False

        def replace_it(state: sqlite3.Connection) -> None:
            state.executemany(ADD_ONE, [_with_crc(post, *saved) for post in posts])
            state.execute("DELETE FROM waiting WHERE number = ?", (number,))

        self._waiting.transact(replace_it)
        return True

    def _offer_readings(self, front: int, to: To) -> bool:
        """A line's batches double while the node takes all, so a node that is full is left few unused bookings."""
        readings: dict[int, Outgoing] = {}
        most, size, saved_ats = self._batch_sizes.pop(to, 1), 0, {}
        for row in self._waiting.sql(READINGS_FROM, front, to, most):
            number, _, body, class_, lifetime_s, booking, saved_at, _ = row
            if not _is_sound(row) or (readings and size + len(body) > MOST_BATCH_BYTES):
                break
            readings[number], saved_ats[number] = _message(to, class_, body, lifetime_s, booking), saved_at
            size += len(body)
        has_moved = self._offer(readings, saved_ats)
        if has_moved and self._tries.keys().isdisjoint(readings):
            self._batch_sizes[to] = min(2 * len(readings), MOST_IN_A_BATCH)
        return has_moved

    def _offer(self, messages: dict[int, Outgoing], saved_ats: dict[int, str]) -> bool:
        """Makes one try of each, and returns whether the next message of any of their lines may follow."""
        booked, refusals = self._book(messages)
        has_moved = self._handle_refusals(messages, refusals)
        if self._awaits_the_limit({number: messages[number] for number in refusals}):
            return has_moved
        ages_s = {saved_at: min(moments.seconds_since(saved_at), 30 * DAY_S) for saved_at in set(saved_ats.values())}
        answers = self._send_aged(booked, {number: ages_s[saved_at] for number, saved_at in saved_ats.items()})
        if accepted := [number for number, answer in answers.items() if isinstance(answer, Accepted)]:
            self._has_sent = True
            has_moved |= self._forget(*accepted)
        refusals = {number: answer for number, answer in answers.items() if isinstance(answer, Refused)}
        return self._handle_refusals(booked, refusals) or has_moved

    def _book(self, messages: dict[int, Outgoing]) -> tuple[dict[int, Outgoing], dict[int, Refused]]:
        unbooked = [number for number, saved in messages.items() if not saved.booking]
        try:
            results = self._node.book_batch([messages[number] for number in unbooked])
        except Refused as refusal:
            results = [refusal] * len(unbooked)
        answers = dict(zip(unbooked, results, strict=True))
        if new := {number: it for number, it in answers.items() if isinstance(it, Outgoing)}:
            # Saved before any try, so that a try after a crash is the same message.
            rows = [(it.booking, number) for number, it in new.items()]
            self._waiting.transact(lambda state: state.executemany(SET_BOOKING, rows))
            self._tries |= {number: {"is_first": True} for number in new}
        refusals = {number: it for number, it in answers.items() if isinstance(it, Refused)}
        return {number: it for number, it in (messages | new).items() if number not in refusals}, refusals

    def _handle_refusals(self, messages: dict[int, Outgoing], refusals: dict[int, Refused]) -> bool:
        return sum(self._handle_refusal(number, messages[number], it) for number, it in refusals.items()) > 0

    def _handle_refusal(self, number: int, saved: Outgoing, refusal: Refused) -> bool:
        if refusal.cause == "booking_lapsed":
            self._waiting.sql("UPDATE waiting SET booking = NULL WHERE number = ?", number)
            return False
        if refusal.cause == "rate_limited" and saved.class_ == "alert":
            self._limited.add(number)
            self._awaits_copies_until = self._awaits_copies_until or time.monotonic() + COPIES_AWAITED_S
        if refusal.cause == "reports_unread":
            self._reporter.is_owner_gone.set()
        if refusal.retry:
            return False
        if refusal.cause in AWAITS_A_DECREE:
            raise refusal
        log.error("the node refuses this %s, which is kept until the next start: %s", saved.class_, refusal)
        self._waiting.sql("UPDATE waiting SET refusal = ? WHERE number = ?", refusal.cause, number)
        self._tries.pop(number, None)
        return True

    def _forget(self, *numbers: int) -> Literal[True]:
        rows = [(number,) for number in numbers]
        self._waiting.transact(lambda state: state.executemany("DELETE FROM waiting WHERE number = ?", rows))
        for number in numbers:
            self._tries.pop(number, None)
            self._limited.discard(number)
        return True

    def _send_aged(self, booked: dict[int, Outgoing], ages_s: dict[int, float]) -> dict[int, Accepted | Refused]:
        messages = [replace(it, age_s=ages_s[number] if ages_s[number] >= 1 else 0) for number, it in booked.items()]
        for number, message in zip(booked, messages, strict=True):
            message.tries.update(self._tries.get(number, {}))
            self._tries[number] = message.tries
        try:
            answers = self._node.send_batch(messages)
        except Refused as refusal:
            answers = [refusal] * len(messages)
        return dict(zip(booked, answers, strict=True))


def _is_sound(row: tuple[Any, ...]) -> bool:
    _, to, body, class_, lifetime_s, _, saved_at, crc = row
    return crc in (None, _with_crc(to, class_, body, lifetime_s, saved_at)[-1]) and moments.is_sound(saved_at)


def _with_crc(to: Destination, class_: Class, body: bytes, lifetime_s: float, saved_at: str) -> tuple[object, ...]:
    """The values for `ADD_ONE`. A booking has a checksum of its own."""
    # JSON gives an enum's value, which is all that the file keeps of it.
    crc = zlib.crc32(json.dumps([to, class_, lifetime_s, saved_at], default=repr).encode() + body)
    return to, class_, body, lifetime_s, saved_at, crc


def _message(to: To, class_: Class, body: bytes, lifetime_s: float, booking: str | None = None) -> Outgoing:
    return Outgoing(to, body, class_, lifetime_s, receipt=class_ == "alert", booking=booking)


def _keep_up(work: Callable[[], None]) -> None:
    while True:
        try:
            work()
        except (Error, OSError, sqlite3.Error) as error:
            log.error("the outbox will try again: %s", error)
        time.sleep(AFTER_A_FAULT_S)
