"""Submits one stream of messages. It also repeats, cancels, and misuses bookings and keys."""

import threading
import time
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, replace
from itertools import count, takewhile

from .application import RETRY_S, Application
from .bodies import Bodies, noise, sample
from .client import ANY_POST, Json, Message, NoAnswer, Refused
from .fleet import NODES, POSTS
from .record import digest, now

SHORT_LIFE_S = 8
LONG_LIFE_S = 3600
ALL_POSTS = "all_posts"
GROUP = "group"
STRANGER = max(NODES) + 1


@dataclass(frozen=True)
class Stream:
    """Messages of one class, submitted in order."""

    to: int | str
    """A node, `BEST_POST`, `ANY_POST`, `ALL_POSTS` or `GROUP`."""
    kind: str
    body_bytes: int
    every_s: float
    batch: int = 1
    books: bool = True
    among: tuple[int, ...] = ()
    """The nodes from which each group is drawn."""


class Sender:
    def __init__(self, application: Application, stream: Stream) -> None:
        self._application = application
        self._stream = stream
        self._client = application.client()
        self._name = f"{application.node}-{stream.to}-{stream.kind}"
        if stream.to == GROUP:
            self._name += f"-{stream.body_bytes}"
        self._chance = application.chance(self._name)
        self._numbers = count()
        self._bodies = Bodies(application.chance(f"{self._name}-bodies"))

    def send(self, stop: threading.Event) -> None:
        stream, chance = self._stream, self._chance
        last: list[Message] = []
        cancels = stream.kind == "task" or (stream.to == ANY_POST and self._application.is_varied)
        if isinstance(stream.to, str):
            self._application.upgraded.wait()
        while not stop.wait(chance.uniform(0.5, 1.5) * stream.every_s):
            messages = [self._compose() for _ in range(stream.batch)]
            if stream.to == ALL_POSTS:
                messages = _for_each(POSTS, *messages)
            elif stream.to == GROUP:
                members = chance.sample(stream.among, chance.randint(2, len(stream.among)))
                messages = _for_each(sorted(members), *messages)
            was_cut_off = self._submit(messages)
            newest = messages[-1] if messages[-1].id else None
            # A booking must outlive the restart or the loss that has just been noticed.
            if last and (was_cut_off or chance.random() < 0.02):
                self._repeat(last)
            elif newest and stream.to == GROUP:
                self._disturb_group(messages)
            elif newest and cancels and chance.random() < 0.05:
                self._cancel(newest)
            elif newest and self._application.upgraded.is_set() and not newest.shared_key:
                with suppress(NoAnswer):
                    self._misuse(newest)
            tail = messages if stream.to in (ALL_POSTS, GROUP) else messages[-1:]
            last = tail if newest else []

    def _compose(self) -> Message:
        stream, chance = self._stream, self._chance
        is_short_lived = stream.kind != "bulk" and chance.random() < 0.2
        size = stream.body_bytes
        return Message(
            to=stream.to,
            kind=stream.kind,
            lifetime_s=SHORT_LIFE_S if is_short_lived else LONG_LIFE_S,
            key=f"{self._name}-{next(self._numbers)}",
            body=self._bodies.make(stream.kind, size) if self._application.is_varied else noise(chance, size),
            receipt=stream.kind != "bulk" and chance.random() < 0.3,
            books=stream.books and self._application.upgraded.is_set(),
            name=f"<é> {chance.random()}.bin" if (stream.to, stream.kind) == (GROUP, "bulk") else None,
        )

    def _repeat(self, messages: list[Message]) -> None:
        if messages[0].books:
            with suppress(NoAnswer):
                self._expect("wrong_booking", _with_another_body(messages[0]))
        if all(message.id not in self._application.ended for message in messages):
            self._submit(messages)

    def _cancel(self, message: Message) -> None:
        assert message.id
        self._application.note("cancel", id=message.id)
        with suppress(NoAnswer, Refused):
            self._client.cancel(message.id)

    def _disturb_group(self, parts: list[Message]) -> None:
        """Now and then, cancels one member or all, or tries a group that must go to nobody."""
        draw = self._chance.random()
        if draw < 0.3:
            time.sleep(self._chance.uniform(0, 0.5) if parts[0].kind == "bulk" else 0)
            for part in parts if draw < 0.1 else [self._chance.choice(parts)]:
                self._cancel(part)
        elif draw < 0.4:
            spoilt = _for_each([*self._stream.among, STRANGER], self._compose())
            with suppress(NoAnswer):
                self._expect("members_refused", *spoilt)

    def _misuse(self, message: Message) -> None:
        """Follows its acceptance at once, so that no loss of the disk can have freed its key."""
        if not self._stream.books:
            others = [
                _with_another_body(message),
                replace(message, to=sum(POSTS) - int(message.to)),
                replace(message, kind="reading"),
            ]
            self._expect("key_in_use", self._chance.choice(others))
            self._submit([message])
        elif message.kind == "task" and self._chance.random() < 0.05:
            stray = replace(message, to=STRANGER, key="stray", books=False, booking=None)
            self._expect("unknown_node", stray)

    def _expect(self, cause: str, *parts: Message) -> None:
        self._application.note_misuse(cause, self._client.submit(list(parts))[0])

    def _submit(self, messages: list[Message]) -> bool:
        with ExitStack() as turns:
            for sensor in sorted({int(each.to) for each in messages if each.kind == "task"}):
                turns.enter_context(self._application.turns[sensor])
            return self._insist(messages)

    def _insist(self, messages: list[Message]) -> bool:
        """Repeats until each is accepted or refused for good. Says whether a try got no answer."""
        note = self._application.note
        for message in messages:
            if not message.id:
                note("offered", **message.offer(), digest=digest(message.body), sample=sample(message.body))
        causes: set[str] = set()
        unanswered_since: float | None = None
        while messages:
            self._application.awake.wait()
            tried = unanswered_since or now()
            try:
                results = self._book_and_submit(messages)
            except NoAnswer:
                unanswered_since = tried
                time.sleep(RETRY_S)
                continue
            again = []
            for message, result in zip(messages, results, strict=True):
                if "id" in result:
                    message.id = result["id"]
                    note("accepted", key=message.key, tried=tried, **result)
                    continue
                problem = result["refused"]
                if problem["cause"] == "booking_lapsed" and not message.may_be_accepted:
                    message.booking = None
                    again.append(message)
                    continue
                if problem["cause"] not in causes:
                    causes.add(problem["cause"])
                    note("refused", key=message.key, **problem)
                if problem["cause"] == "too_many_keys" and message.kind == "reading":
                    # The upgrade step for a program of 0.2.0.
                    message.books, message.may_be_accepted = True, False
                if problem["retry"]:
                    again.append(message)
            messages = again
            time.sleep(RETRY_S if messages else 0)
        return unanswered_since is not None

    def _book_and_submit(self, messages: list[Message]) -> list[Json]:
        unbooked = [each for each in messages if each.books and not each.booking]
        refusal: Json = {}
        for message, result in zip(unbooked, self._client.book(unbooked), strict=True):
            message.booking = result.get("booking")
            refusal = result if "refused" in result else refusal
        ready = list(takewhile(lambda each: each.booking or not each.books, messages))
        results: list[Json] = [{}] * len(ready)
        try:
            results = self._client.submit(ready) if ready else []
        finally:
            for message, result in zip(ready, results, strict=True):
                message.may_be_accepted |= "refused" not in result
        return results + [refusal] * (len(messages) - len(ready))


def _for_each(nodes: Iterable[int], whole: Message) -> list[Message]:
    whole = replace(whole, shared_key=whole.key, receipt=True)
    return [replace(whole, to=node, key=f"{whole.key}-{node}") for node in nodes]


def _with_another_body(message: Message) -> Message:
    return replace(message, body=message.body[:-1] + bytes([message.body[-1] ^ 1]))
