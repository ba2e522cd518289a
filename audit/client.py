"""The HTTP interface of docs/api.md."""

import base64
import hashlib
import http.client
import json
from dataclasses import dataclass
from urllib.parse import urlencode

from .record import Json, now

TIMEOUT_S = 8
WAIT_S = 2
BEST_POST = "best_post"
ANY_POST = "any_post"


class NoAnswer(Exception):
    """The call may or may not have taken effect."""


class Refused(Exception):
    """The node said no, with a `cause` and whether to `retry`."""

    def __init__(self, problem: Json) -> None:
        super().__init__(problem["message"])
        self.problem = problem


@dataclass
class Message:
    to: int | str
    kind: str
    lifetime_s: int
    key: str
    body: bytes
    receipt: bool = False
    books: bool = True
    shared_key: str | None = None
    """Set if this is one post's part of an alert for all, or one member's part of a group's message."""
    name: str | None = None
    booking: str | None = None
    may_be_accepted: bool = False
    id: str | None = None

    @property
    def group(self) -> str | None:
        return None if self.kind == "alert" else self.shared_key

    def offer(self) -> Json:
        return self.address() | {
            "key": self.key,
            "receipt": self.receipt,
            "books": self.books,
            "for_all": bool(self.shared_key) and not self.group,
            "group": self.group,
            "name": self.name,
        }

    def address(self) -> Json:
        """Booked readings, and all for any post, go without keys, of which a small store could not keep an hour's."""
        is_keyless = self.shared_key or self.to == ANY_POST or (self.books and self.kind == "reading")
        key = {} if is_keyless else {"key": self.key}
        return {"to": self.to, "class": self.kind, "lifetime_s": self.lifetime_s} | key

    def intent(self) -> Json:
        digest = hashlib.sha256(self.body).hexdigest()
        return self.address() | {"bytes": len(self.body), "sha256": digest}

    def envelope(self) -> Json:
        booked = {"booking": self.booking, "first_try": not self.may_be_accepted}
        return self.address() | (booked if self.books else {})

    def as_json(self) -> Json:
        body = base64.b64encode(self.body).decode()
        return self.envelope() | {"receipt": self.receipt, "base64": body}


class Client:
    """One connection to one node, for one thread."""

    def __init__(self, host: str, port: int, token: str) -> None:
        self._connection = http.client.HTTPConnection(host, port, timeout=TIMEOUT_S)
        self._headers = {"Authorization": f"Bearer {token}"}

    def book(self, messages: list[Message]) -> list[Json]:
        """Gives `{"booking": ...}` or `{"refused": ...}` for each message."""
        if messages and messages[0].group:
            return self._book_group(messages)
        intents = {"messages": [message.intent() for message in messages]}
        return self._post("/v1/bookings", intents)["results"] if messages else []

    def submit(self, messages: list[Message]) -> list[Json]:
        """Gives `{"id": ...}` or `{"refused": ...}` for each message."""
        first = messages[0]
        try:
            if first.group:
                return self._submit_group(messages)
            if first.shared_key:
                return self._alert_all_posts(messages)
            if len(messages) > 1:
                batch = {"messages": [message.as_json() for message in messages]}
                return self._post("/v1/batches", batch)["results"]
            if first.kind == "bulk":
                path = f"/v1/files?{_query(first.envelope())}"
                return [json.loads(self._call("POST", path, first.body))]
            return [self._post("/v1/messages", first.as_json())]
        except Refused as refusal:
            return [{"refused": refusal.problem}] * len(messages)

    def page(self, log: str, position: str | None, **query: object) -> Json:
        """Reads or watches a log. The page also says when it was asked for, and from where."""
        query = {"wait_s": WAIT_S} | query | ({"from": position} if position else {})
        asked = {"asked": now(), "from": position}
        return self._get(f"/v1/{log}?{_query(query)}") | asked

    def body(self, entry: Json) -> bytes:
        if entry.get("base64") is not None:
            return base64.b64decode(entry["base64"])
        return self._call("GET", f"/v1/messages/{entry['id']}/body")

    def cancel(self, message_id: str) -> None:
        self._call("POST", f"/v1/messages/{message_id}/cancel")

    def finish(self, task_id: str, text: str) -> None:
        self._post(f"/v1/messages/{task_id}/result", {"succeeded": True, "text": text})

    def doubts(self) -> list[str]:
        return self._get("/v1/doubts")["ids"]

    def settle(self, had: list[str], lacks: list[str]) -> None:
        self._post("/v1/doubts", {"had": had, "lacks": lacks})

    def present(self, record: Json) -> None:
        self._post("/v1/record", record)

    def state(self, message_id: str) -> str:
        return self._get(f"/v1/messages/{message_id}")["state"]

    def status(self) -> Json:
        return self._get("/v1/status")

    def book_order(self, order: Json) -> Json:
        return self._post("/v1/post/bookings", order)

    def give_order(self, order: Json) -> Json:
        return self._post("/v1/post/orders", order)

    def order(self, key: str) -> Json:
        return self._get(f"/v1/post/orders/{key}")

    def cancel_order(self, key: str, member: int) -> Json:
        return json.loads(self._call("POST", f"/v1/post/orders/{key}/cancel?node={member}"))

    def _alert_all_posts(self, parts: list[Message]) -> list[Json]:
        first = parts[0]
        body = base64.b64encode(first.body).decode()
        alert: Json = {"lifetime_s": first.lifetime_s, "base64": body}
        if first.books:
            alert["bookings"] = [part.booking for part in parts]
        else:
            alert["key"] = first.shared_key
        posts = self._post("/v1/alerts", alert)["posts"]
        return [posts[str(part.to)] for part in parts]

    def _book_group(self, parts: list[Message]) -> list[Json]:
        try:
            bookings = self._post("/v1/groups/bookings", parts[0].intent() | _group_of(parts))["bookings"]
        except Refused as refusal:
            return [{"refused": refusal.problem}] * len(parts)
        by_member = {int(booking.split("-")[1]): booking for booking in bookings}
        return [{"booking": by_member[int(part.to)]} for part in parts]

    def _submit_group(self, parts: list[Message]) -> list[Json]:
        message = parts[0].address() | _group_of(parts)
        message["bookings"] = [part.booking for part in parts if part.booking]
        message["first_try"] = not parts[0].may_be_accepted
        message["base64"] = base64.b64encode(parts[0].body).decode()
        members = self._post("/v1/groups/messages", message)["members"]
        return [members[str(part.to)] for part in parts]

    def _get(self, path: str) -> Json:
        return json.loads(self._call("GET", path))

    def _post(self, path: str, body: Json) -> Json:
        return json.loads(self._call("POST", path, json.dumps(body).encode()))

    def _call(self, method: str, path: str, body: bytes | None = None) -> bytes:
        try:
            self._connection.request(method, path, body, self._headers)
            response = self._connection.getresponse()
            reply = response.read()
        except (OSError, http.client.HTTPException) as error:
            self._connection.close()
            raise NoAnswer(str(error)) from error
        if response.status < 300:
            return reply
        problem = json.loads(reply)
        if problem["cause"] == "unavailable":
            raise NoAnswer(problem["message"])
        raise Refused(problem)


def _group_of(parts: list[Message]) -> Json:
    return {"to": [part.to for part in parts], "key": parts[0].group, "name": parts[0].name}


def _query(fields: Json) -> str:
    return urlencode({name: json.dumps(value) if isinstance(value, bool) else value for name, value in fields.items()})
