"""Sending one body to many nodes, for all of them or for none."""

import hashlib
import json
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

from .errors import NotSent, Refused, Unreachable
from .model import DAY_S, Accepted, Class, Json, encode
from .transport import Transport


@dataclass(frozen=True)
class GroupMessage:
    """One task or file for many nodes. Sending it again yields the same message to each."""

    to: Collection[int]
    body: bytes | str
    class_: Class = "task"
    lifetime_s: float = DAY_S
    key: str | None = None
    name: str | None = None
    """What a file, of the class "bulk", is called."""
    bookings: Sequence[str] = ()
    """From `Node.book_group`, for a message that is stored and may be sent again by a later run of the program."""
    tries: Json = field(default_factory=dict, init=False, repr=False, compare=False)
    """The client's own notes of the bookings that it has made."""

    def envelope(self) -> Json:
        return {
            "to": list(self.to),
            "class": self.class_,
            "lifetime_s": self.lifetime_s,
            "key": self.key,
            "name": self.name,
        }


def book(transport: Transport, message: GroupMessage) -> list[str]:
    body = message.body.encode() if isinstance(message.body, str) else message.body
    intent = message.envelope() | {"bytes": len(body), "sha256": hashlib.sha256(body).hexdigest()}
    return list(_post(transport, "bookings", intent)["bookings"])


def send(transport: Transport, message: GroupMessage) -> dict[int, Accepted]:
    tries = message.tries
    failure: Exception = Unreachable()
    for _ in transport.attempts():
        while True:
            if not (message.bookings or tries):
                booked = book(transport, message)
                if tries.setdefault("bookings", booked) is booked:
                    tries["is_first"] = True
            try:
                return _try(transport.impatient(), message)
            except (Refused, Unreachable) as error:
                failure = error
            # Bookings that the application gave are for the application to replace.
            if not (isinstance(failure, Refused) and failure.cause == "booking_lapsed"):
                break
            tries.clear()
            if message.bookings:
                raise failure
        if isinstance(failure, Refused) and not failure.retry:
            break
    if "is_unanswered" in tries:
        if isinstance(failure, Refused) and not failure.retry:
            del tries["is_unanswered"]  # No retry can settle it, so the next call gives the refusal.
        raise Unreachable(f"a try may have been accepted, and the last one failed: {failure}")
    raise failure


def _try(transport: Transport, message: GroupMessage) -> dict[int, Accepted]:
    tries = message.tries
    is_first = tries.pop("is_first", False)
    booked = {"bookings": list(message.bookings or tries["bookings"]), "first_try": is_first}
    try:
        reply = _post(transport, "messages", message.envelope() | booked | {"base64": encode(message.body)})
    except (Refused, NotSent):
        tries["is_first"] = is_first
        raise
    except Unreachable:
        tries["is_unanswered"] = True
        raise
    return {int(member): Accepted.from_json(accepted) for member, accepted in reply["members"].items()}


def _post(transport: Transport, what: str, body: Json) -> Json:
    return dict(json.loads(transport.call("POST", f"/v1/groups/{what}", {}, json.dumps(body).encode())))
