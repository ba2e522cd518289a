"""Sending under bookings, so that every try of a message is the same message."""

import hashlib
import json
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import BinaryIO

from .errors import NotSent, Refused, Unreachable
from .model import Accepted, Json, Outgoing, To, encode
from .transport import Transport

Answer = Accepted | Refused
Submit = Callable[[list[tuple[Outgoing, Json]]], list[Json]]

TURN_AWAITED_S = 10.0


class Sender:
    def __init__(self, transport: Transport) -> None:
        self._patient, self._once = transport, transport.impatient()
        self._turns: dict[To, threading.Lock] = {}

    def book(self, message: Outgoing, file: BinaryIO | None = None) -> str:
        intent = _intent(message, file)
        for _ in self._patient.attempts():
            [answer] = self._book([intent])
            if not (isinstance(answer, Refused) and answer.retry):
                break
        if isinstance(answer, Refused):
            raise answer
        return answer

    def book_batch(self, messages: Sequence[Outgoing]) -> list[str | Refused]:
        return self._book([_intent(message) for message in messages])

    def send_batch(self, messages: Sequence[Outgoing], *, one_will_do: bool = False) -> list[Answer]:
        """With `one_will_do`, refusals are not waited out once any message has been accepted."""

        def submit(tries: list[tuple[Outgoing, Json]]) -> list[Json]:
            batch = [{**envelope, "base64": encode(message.body)} for message, envelope in tries]
            return _results(self._once, "/v1/batches", batch)

        return self._send(messages, [_intent(message) for message in messages], submit, one_will_do)

    def send_file(self, message: Outgoing, file: BinaryIO) -> Answer:
        """`file` takes the place of the message's body."""

        def submit(tries: list[tuple[Outgoing, Json]]) -> list[Json]:
            query = {name: json.dumps(it) if isinstance(it, bool) else it for name, it in tries[0][1].items()}
            return [json.loads(self._once.call("POST", "/v1/files", query, file))]

        return self._send([message], [_intent(message, file)], submit)[0]

    def _send(
        self, messages: Sequence[Outgoing], intents: list[Json], submit: Submit, one_will_do: bool = False
    ) -> list[Answer]:
        answers: dict[int, Answer] = {}

        def refused(holds: Callable[[int, Refused], bool]) -> list[int]:
            return [at for at, it in sorted(answers.items()) if isinstance(it, Refused) and holds(at, it)]

        unsent, silence = list(range(len(messages))), None
        for _ in self._patient.attempts():
            while unsent:
                with self._turn_for(messages[at] for at in unsent):
                    self._book_missing({at: (messages[at], intents[at]) for at in unsent}, answers)
                    try:
                        self._try({at: messages[at] for at in unsent if at not in answers}, submit, answers)
                    except Unreachable as error:
                        silence = silence if silence and isinstance(error, NotSent) else error
                        break
                # A booking that the application gave is for the application to replace.
                lapsed = refused(lambda at, it: it.cause == "booking_lapsed" and not messages[at].booking)
                for at in lapsed:
                    messages[at].tries.clear()
                unsent, silence = sorted(lapsed + refused(lambda _, it: it.retry)), None
                if not lapsed:
                    break
            has_one = not silence and any(isinstance(answer, Accepted) for answer in answers.values())
            if not unsent or (one_will_do and has_one):
                break
        if silence:
            raise silence
        for at in refused(lambda at, it: it.cause != "booking_lapsed" and "is_unanswered" in messages[at].tries):
            if at not in unsent:
                del messages[at].tries["is_unanswered"]  # No retry can settle it, so the next call gives the refusal.
            silence = Unreachable(f"an earlier try may have been accepted, and the last was refused: {answers[at]}")
        if silence:
            raise silence
        return [answers[at] for at in range(len(messages))]

    @contextmanager
    def _turn_for(self, messages: Iterable[Outgoing]) -> Iterator[None]:
        """A task lapses every earlier booking for its device, and the node bears only so many of those."""
        until = time.monotonic() + TURN_AWAITED_S
        with ExitStack() as held:
            for device in sorted({message.to for message in messages if message.class_ == "task"}, key=str):
                turn = self._turns.setdefault(device, threading.Lock())
                # A thread that waits for a node that is away must not add its patience to the others'.
                if turn.acquire(timeout=max(0, until - time.monotonic())):
                    held.callback(turn.release)
            yield

    def _book_missing(self, unsent: dict[int, tuple[Outgoing, Json]], answers: dict[int, Answer]) -> None:
        """Leaves an answer only for those that cannot be tried now."""
        missing = [at for at, (message, _) in unsent.items() if not (message.booking or message.tries)]
        booked = dict(zip(missing, self._book([unsent[at][1] for at in missing]), strict=True))
        held_up: dict[tuple[To, str], Refused] = {}
        for at, (message, _) in unsent.items():
            answers.pop(at, None)
            answer, lane = booked.get(at), (message.to, message.class_)
            if isinstance(answer, str) and message.tries.setdefault("booking", answer) is answer:
                message.tries["is_first"] = True
            if refusal := answer if isinstance(answer, Refused) else held_up.get(lane):
                answers[at] = refusal
                if refusal.retry:
                    held_up[lane] = refusal

    def _try(self, messages: dict[int, Outgoing], submit: Submit, answers: dict[int, Answer]) -> None:
        tries = [(it, {**it.envelope(), "first_try": it.tries.pop("is_first", False)}) for it in messages.values()]
        try:
            results: list[Answer] = [_answer(result) for result in submit(tries)] if tries else []
        except Refused as refusal:
            if len(tries) > 1 and not refusal.retry and not any("is_unanswered" in it.tries for it, _ in tries):
                raise
            results = [refusal] * len(tries)
        except Unreachable as error:
            for message, envelope in tries:
                if isinstance(error, NotSent):
                    message.tries["is_first"] = envelope["first_try"]
                else:
                    message.tries["is_unanswered"] = True
            raise
        for at, (message, envelope), result in zip(messages, tries, results, strict=True):
            answers[at] = result
            if isinstance(result, Refused) and envelope["first_try"]:
                message.tries["is_first"] = True
            if isinstance(result, Refused) and result.cause == "unavailable":
                message.tries["is_unanswered"] = True

    def _book(self, intents: list[Json]) -> list[str | Refused]:
        results = _results(self._patient, "/v1/bookings", intents) if intents else []
        return [result.get("booking") or Refused(result["refused"]) for result in results]


def _results(transport: Transport, path: str, messages: list[Json]) -> list[Json]:
    return list(json.loads(transport.call("POST", path, {}, json.dumps({"messages": messages}).encode()))["results"])


def _answer(result: Json) -> Answer:
    return Refused(result["refused"]) if "refused" in result else Accepted.from_json(result)


def _intent(message: Outgoing, file: BinaryIO | None = None) -> Json:
    body = message.body.encode() if isinstance(message.body, str) else message.body
    digest, size = hashlib.sha256(body), len(body)
    while file and (chunk := file.read(1 << 20)):
        digest.update(chunk)
        size += len(chunk)
    return {"to": message.to, "class": message.class_, "key": message.key, "bytes": size, "sha256": digest.hexdigest()}
