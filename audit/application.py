"""An application beside each node. It follows docs/api.md and never filters duplicates."""

import random
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import count, takewhile

from .client import Client, Json, Message, NoAnswer, Refused
from .fleet import Fleet
from .record import Recorder, digest, now

RETRY_S = 0.5
SHORT_LIFE_S = 8
LONG_LIFE_S = 3600


@dataclass(frozen=True)
class Stream:
    """Messages of one class to one node, submitted in order."""

    to: int
    kind: str
    body_bytes: int
    every_s: float
    batch: int = 1


class Application:
    def __init__(self, node: int, fleet: Fleet, recorder: Recorder) -> None:
        self.node = node
        self.awake = threading.Event()
        self.awake.set()
        self._fleet = fleet
        self._recorder = recorder
        self._had: set[str] = set()
        self._skipped: set[str] = set()
        self._ended: set[str] = set()
        self._unreported_tasks: list[str] = []
        self._positions: dict[str, str] = {}

    def send(self, stream: Stream, stop: threading.Event) -> None:
        client = self._fleet.client(self.node)
        name = f"{self.node}-{stream.to}-{stream.kind}"
        chance = random.Random(name)
        keys = (f"{name}-{number}" for number in count())
        last: list[Message] = []
        while not stop.wait(chance.uniform(0.5, 1.5) * stream.every_s):
            messages = [
                _compose(stream, next(keys), chance) for _ in range(stream.batch)
            ]
            ids, was_cut_off = self._submit(client, messages)
            # A booking must outlive the restart or the loss that has just been noticed.
            if last and (was_cut_off or chance.random() < 0.02):
                self._misuse_booking(client, last[0])
                if (last[0].booking or "").split(".")[0] not in self._ended:
                    self._submit(client, last)
            elif stream.kind == "task" and ids and chance.random() < 0.05:
                self._note("cancel", id=ids[0])
                with suppress(NoAnswer, Refused):
                    client.cancel(ids[0])
            last = messages[-1:] if ids else []

    def follow_inbox(self) -> None:
        self._keep_calling(self._read_inbox)

    def follow_reports(self) -> None:
        self._keep_calling(self._read_reports)

    def finish_tasks(self) -> None:
        self._keep_calling(self._finish_task)

    def _submit(
        self, client: Client, messages: list[Message]
    ) -> tuple[list[str], bool]:
        """Repeats until each is accepted or refused for good."""
        for message in messages:
            self._note(
                "offered",
                **message.envelope(),
                receipt=message.receipt,
                digest=digest(message.body),
            )
        ids: list[str] = []
        causes: set[str] = set()
        unanswered_since: float | None = None
        while messages:
            self.awake.wait()
            tried = unanswered_since or now()
            try:
                results = self._book_and_submit(client, messages)
            except NoAnswer:
                unanswered_since = tried
                time.sleep(RETRY_S)
                continue
            again = []
            for message, result in zip(messages, results, strict=True):
                if "id" in result:
                    self._note(
                        "accepted", key=message.key, id=result["id"], tried=tried
                    )
                    ids.append(result["id"])
                    continue
                problem = result["refused"]
                if problem["cause"] == "booking_lapsed" and not message.may_be_accepted:
                    message.booking = None
                    again.append(message)
                    continue
                if problem["cause"] not in causes:
                    causes.add(problem["cause"])
                    self._note("refused", key=message.key, **problem)
                if problem["retry"]:
                    again.append(message)
            messages = again
            time.sleep(RETRY_S if messages else 0)
        return ids, unanswered_since is not None

    def _book_and_submit(self, client: Client, messages: list[Message]) -> list[Json]:
        unbooked = [each for each in messages if not each.booking]
        refusal: Json = {}
        for message, result in zip(unbooked, client.book(unbooked), strict=True):
            message.booking = result.get("booking")
            refusal = result if "refused" in result else refusal
        booked = list(takewhile(lambda each: each.booking, messages))
        results: list[Json] = [{}] * len(booked)
        try:
            results = client.submit(booked) if booked else []
        finally:
            for message, result in zip(booked, results, strict=True):
                message.may_be_accepted |= "refused" not in result
        return results + [refusal] * (len(messages) - len(booked))

    def _misuse_booking(self, client: Client, message: Message) -> None:
        other = replace(message, body=message.body[:-1] + bytes([message.body[-1] ^ 1]))
        with suppress(NoAnswer):
            if "id" in client.submit([other])[0]:
                self._note("mistaken", key=message.key)

    def _keep_calling(self, call: Callable[[Client], None]) -> None:
        client = self._fleet.client(self.node)
        while self.awake.wait():
            try:
                call(client)
            except NoAnswer:
                time.sleep(RETRY_S)
            except Refused as refusal:
                self._note("call_refused", call=call.__name__, **refusal.problem)
                time.sleep(RETRY_S)

    def _read_inbox(self, client: Client) -> None:
        asked = now()
        page = client.page("inbox", self._positions.get("inbox"))
        for entry in page["entries"]:
            if entry["kind"] == "skipped":
                self._note("skipped", id=entry["id"])
                self._skipped.add(entry["id"])
            else:
                self._take(entry, client.body(entry), asked)
            self._positions["inbox"] = entry["next"]
        self._positions["inbox"] = page["next"]
        doubts = client.doubts()
        had = [each for each in doubts if each in self._had]
        lacks = [
            each
            for each in doubts
            if each not in self._had and each not in self._skipped
        ]
        if had or lacks:
            self._note("settled", had=had, lacks=lacks)
            client.settle(had, lacks)

    def _take(self, entry: Json, body: bytes, asked: float) -> None:
        self._note(
            "delivered",
            id=entry["id"],
            source=entry["source"],
            digest=digest(body),
            asked=asked,
        )
        self._had.add(entry["id"])
        if entry["class"] == "task":
            self._unreported_tasks.append(entry["id"])

    def _read_reports(self, client: Client) -> None:
        page = client.page("reports", self._positions.get("reports"))
        for report in page["reports"]:
            text = (report.get("result") or {}).get("text")
            self._note("report", id=report["id"], outcome=report["outcome"], text=text)
            if report["outcome"] in ("delivered", "expired", "finished"):
                self._ended.add(report["id"])
        self._positions["reports"] = page["next"]

    def _finish_task(self, client: Client) -> None:
        if not self._unreported_tasks:
            time.sleep(RETRY_S)
            return
        task = self._unreported_tasks.pop(0)
        client.finish(task, f"did {task}")
        self._note("finished", id=task)

    def _note(self, event: str, /, **details: object) -> None:
        self._recorder.note(event, self.node, **details)


def _compose(stream: Stream, key: str, chance: random.Random) -> Message:
    is_short_lived = stream.kind != "bulk" and chance.random() < 0.2
    return Message(
        to=stream.to,
        kind=stream.kind,
        lifetime_s=SHORT_LIFE_S if is_short_lived else LONG_LIFE_S,
        key=key,
        body=chance.randbytes(stream.body_bytes),
        receipt=stream.kind != "bulk" and chance.random() < 0.3,
    )
