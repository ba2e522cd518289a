"""What is sent and received."""

from base64 import b64decode, b64encode
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Generic, Literal, Self, TypeVar
from uuid import uuid4

Class = Literal["task", "alert", "reading", "bulk"]
To = int | Literal["any_post", "best_post"]
Json = dict[str, Any]
T = TypeVar("T")

DAY_S = 86_400.0


def new_key() -> str:
    return uuid4().hex


def encode(body: bytes | str) -> str:
    return b64encode(body.encode() if isinstance(body, str) else body).decode()


@dataclass(frozen=True)
class Outgoing:
    """A message to send. It keeps the booking that its first try gets, so sending it again yields the same message."""

    to: To
    """A node's number, "any_post" for whichever post can be reached, or "best_post" to fix one now."""
    body: bytes | str
    class_: Class = "reading"
    lifetime_s: float = DAY_S
    receipt: bool = False
    key: str | None = None
    booking: str | None = None
    """From `Node.book`, for a message that is stored and may be sent again by a later run of the program."""
    age_s: float = 0
    """How old it already is. Its reader is shown an age and a lifetime that are that much longer."""
    may_be_older: bool = False
    """Nobody knows its whole age, so `age_s` is only the least that it can be. Its reader is told so."""
    tries: Json = field(default_factory=dict, init=False, repr=False, compare=False)
    """The client's own notes of the booking that it has made."""

    def envelope(self) -> Json:
        envelope = {"to": self.to, "class": self.class_, "lifetime_s": self.lifetime_s, "receipt": self.receipt}
        envelope |= {"age_s": self.age_s} if self.age_s else {}
        envelope |= {"may_be_older": True} if self.may_be_older else {}
        return {**envelope, "key": self.key, "booking": self.booking or self.tries.get("booking")}


@dataclass(frozen=True)
class Alert:
    """An alert for all posts. Sending it again yields the same message to each."""

    body: bytes | str
    lifetime_s: float = DAY_S
    key: str | None = None
    bookings: dict[int, str] = field(default_factory=dict)
    """By post, from `Node.book_alert`. If there are any, the alert goes to those posts only."""
    _messages: dict[int, Outgoing] = field(default_factory=dict, init=False, repr=False, compare=False)

    def message_to(self, post: int) -> Outgoing:
        key = self.key and f"{self.key}/{post}"
        message = Outgoing(post, self.body, "alert", self.lifetime_s, True, key, self.bookings.get(post))
        return self._messages.setdefault(post, message)


class Accepted(str):
    """A message's id."""

    repeat: bool = False
    """An earlier call had submitted the message, and this one has sent nothing."""
    outcome: Literal["delivered", "overdue", "expired", "in_doubt"] | None = None
    """The latest news of a repeat, if the node has any."""

    @classmethod
    def from_json(cls, json: Json) -> Self:
        accepted = cls(json["id"])
        accepted.repeat, accepted.outcome = json["repeat"], json.get("outcome")
        return accepted


@dataclass(frozen=True)
class Message:
    id: str
    source: int
    class_: Class
    size: int
    body: bytes | None
    """None above 64 KiB: fetch it with `Node.download` before moving on."""
    hops: int
    age_s: float
    next: str
    in_doubt: bool = False
    """Only for a watcher: a lost disk may have delivered it, so it may be a repeat."""
    name: str | None = None
    """What its source calls a file."""
    lifetime_s: float | None = None
    may_be_older: bool = False
    """Its source did not know how old it already was, so it may be older than `age_s` by any amount."""


@dataclass(frozen=True)
class Skipped:
    """A message that is not to be started, and will not be handed over from now on."""

    id: str
    source: int
    class_: Class
    next: str


def entry_from(json: Json) -> Message | Skipped:
    heading = json["id"], json["source"], json["class"]
    if json["kind"] == "skipped":
        return Skipped(*heading, json["next"])
    body = b64decode(json["base64"]) if "base64" in json else None
    return Message(
        *heading,
        json["bytes"],
        body,
        json["hops"],
        json["age_s"],
        json["next"],
        json.get("in_doubt", False),
        json.get("name"),
        json.get("lifetime_s"),
        json.get("may_be_older", False),
    )


@dataclass(frozen=True)
class Quarantined:
    """A reading, alert or file whose key is revoked. It may be real, or a captor's forgery."""

    name: str
    """Tells this version from others with its id."""
    id: str
    source: int
    class_: Class
    size: int
    is_whole: bool
    age_s: float
    body: bytes | None
    """None above 64 KiB, where `Node.download` gets it, or if it is not whole."""

    @classmethod
    def from_json(cls, json: Json) -> Self:
        body = b64decode(json["base64"]) if "base64" in json else None
        return cls(
            json["name"],
            json["id"],
            json["source"],
            json["class"],
            json["bytes"],
            json["is_whole"],
            json["age_s"],
            body,
        )


@dataclass(frozen=True)
class Result:
    succeeded: bool
    text: str = ""


@dataclass(frozen=True)
class Report:
    id: str
    outcome: Literal["delivered", "overdue", "expired", "in_doubt", "finished"]
    result: Result | None
    next: str
    may_be_outdated: bool = False
    """The node is on an old disk. Keep any final report that you have of this message."""
    posts: tuple[int, ...] = ()
    """The posts on whose word a message for any post has expired. One that they had not heard of may have had it."""

    @classmethod
    def from_json(cls, json: Json) -> Self:
        result = Result(json["result"]["succeeded"], json["result"]["text"]) if "result" in json else None
        may_be_outdated, posts = json.get("may_be_outdated", False), tuple(json.get("posts", ()))
        return cls(json["id"], json["outcome"], result, json["next"], may_be_outdated, posts)


@dataclass(frozen=True)
class Page(Generic[T]):
    items: list[T]
    next: str
    may_be_outdated: list[T] = field(default_factory=list)
    """Warnings from a node on an old disk. Each may follow a final report that you have."""


@dataclass(frozen=True)
class View(Generic[T]):
    items: list[T]
    next: str
    missed: int
    """How many items the node gave up before this watcher came for them."""
    lost_track: bool
    """The node's disk is not the one that was last watched, so nobody can count what was missed."""

    @classmethod
    def from_json(cls, json: Json, item_from: Callable[[Json], T]) -> Self:
        return cls([item_from(item) for item in json["items"]], json["next"], json["missed"], json["lost_track"])


@dataclass(frozen=True)
class Order:
    """One task or file for each member of a group."""

    key: str
    state: Literal["waiting", "delivered", "done", "incomplete"]
    members: dict[int, str]
    """The state of each member's task."""
    ids: dict[int, str]
    """The id of each task that was accepted."""
    missing: dict[int, str] = field(default_factory=dict)
    """The members that are not known to have it, each with the reason in words."""

    @classmethod
    def from_json(cls, json: Json) -> Self:
        states = {member["node"]: member["state"] for member in json["members"]}
        ids = {member["node"]: member["id"] for member in json["members"] if member["id"]}
        missing = {member["node"]: member["why"] for member in json["members"] if member.get("why")}
        return cls(json["key"], json["state"], states, ids, missing)
