"""The calls that an application makes of its node."""

import json
import logging
import math
import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from typing import BinaryIO, Literal, TypeVar
from urllib.parse import quote

from . import groups
from .bookmark import Bookmark, FileBookmark
from .errors import NotSent, Refused, Unreachable
from .groups import GroupMessage
from .model import (
    DAY_S,
    Accepted,
    Alert,
    Class,
    Json,
    Message,
    Order,
    Outgoing,
    Page,
    Quarantined,
    Report,
    Result,
    Skipped,
    To,
    View,
    encode,
    entry_from,
    new_key,
)
from .moments import steady_s
from .record import Recorder
from .sending import Sender
from .transport import Transport

USUAL_SOCKET = "/run/embermesh/api.sock"
LONG_POLL_S = 30.0
FIRST_WAIT_S = 0.01  # Not zero, since a nameless read with no position and no wait is only a look.
STALE_PAGE_S = 1.0
TASKS_REMEMBERED = 10_000  # The most that a page can hold.
DOWNLOAD_STEP_BYTES = 1 << 20

Item = TypeVar("Item", bound=Message | Skipped | Report)


def _log_outdated(report: Report) -> None:
    logging.getLogger("embermesh").warning("%s is %s, unless you have its final report", report.id, report.outcome)


def default_socket() -> str:
    return os.environ.get("EMBERMESH_SOCKET") or USUAL_SOCKET


class Node:
    """A node, at its Unix socket or, given a `token`, at a "host:port". By default, where the commands look.

    An "https://host:port" is reached over TLS. `authorities` is a PEM file that vouches for it, in place of the system's.

    A call is repeated while the node is away or refuses for now. After `patience_s` of that, it raises `Unreachable`
    or `Refused`. Threads may share one `Node`.

    `reader` names this application to the inbox and the reports. The first to read one owns it, and others are refused.
    """

    def __init__(
        self,
        address: str | os.PathLike[str] | None = None,
        *,
        token: str | None = None,
        authorities: str | os.PathLike[str] | None = None,
        patience_s: float = 60.0,
        reader: str | None = None,
    ) -> None:
        self._reader = reader
        self._served_tasks: deque[str] = deque(maxlen=TASKS_REMEMBERED)
        address = address or default_socket()
        pem_file = None if authorities is None else os.fspath(authorities)
        self._transport = Transport(os.fspath(address), token and token.strip(), patience_s, pem_file)
        self._sender = Sender(self._transport)

    def send(self, message: Outgoing) -> Accepted:
        """Returns the message's id once it is on the node's disk."""
        return _unless_refused(self._sender.send_batch([message])[0])

    def send_batch(self, messages: Sequence[Outgoing]) -> list[Accepted | Refused]:
        """Sends many at once, and keeps their order. Returns an id or a refusal for each."""
        return self._sender.send_batch(messages)

    def book(self, message: Outgoing) -> Outgoing:
        """Returns the message with a `booking`. Store that before sending, and no crash can make it two messages."""
        return replace(message, booking=self._sender.book(message))

    def book_batch(self, messages: Sequence[Outgoing]) -> list[Outgoing | Refused]:
        """Like `book`, for many at once. It waits out no refusal, and returns that in its message's place."""
        answers = zip(messages, self._sender.book_batch(messages), strict=True)
        return [it if isinstance(it, Refused) else replace(message, booking=it) for message, it in answers]

    def send_alert(self, alert: Alert) -> dict[int, Accepted | Refused]:
        """Sends it to every post under one sync, and returns an id or a refusal for each. It raises if all are refusals.

        It does not wait for room once any has been accepted. Send the same `Alert` again to complete it.
        """
        posts = sorted(alert.bookings) or self.posts()
        answers = self._sender.send_batch([alert.message_to(post) for post in posts], one_will_do=True)
        if all(isinstance(answer, Refused) for answer in answers):
            raise max((it for it in answers if isinstance(it, Refused)), key=lambda refusal: refusal.retry)
        return dict(zip(posts, answers, strict=True))

    def book_alert(self, alert: Alert) -> Alert:
        """Like `book`. It returns the alert with `bookings` for the posts that it had none for."""
        unbooked = (post for post in self.posts() if post not in alert.bookings)
        return replace(
            alert, bookings=alert.bookings | {post: self._sender.book(alert.message_to(post)) for post in unbooked}
        )

    def send_to_group(self, message: GroupMessage) -> dict[int, Accepted]:
        """Sends it to all of its members or to none, and returns the id of the message to each."""
        return groups.send(self._transport, message)

    def book_group(self, message: GroupMessage) -> GroupMessage:
        """Like `book`. It returns the message with `bookings`."""
        return replace(message, bookings=groups.book(self._transport, message))

    def posts(self) -> list[int]:
        """The posts that this node can send to, whether or not they can be reached now."""
        return list(self.call("GET", "/v1/posts")["all"])

    def book_file(self, to: To, path: str | os.PathLike[str], *, class_: Class = "bulk") -> str:
        """Returns a `booking` for `send_file`."""
        with open(path, "rb") as file:
            return self._sender.book(Outgoing(to, b"", class_), file)

    def send_file(
        self,
        to: To,
        path: str | os.PathLike[str],
        *,
        class_: Class = "bulk",
        lifetime_s: float = DAY_S,
        receipt: bool = False,
        key: str | None = None,
        booking: str | None = None,
    ) -> Accepted:
        """Streams a file as one message, and returns its id once all of it is on the node's disk."""
        with open(path, "rb") as file:
            envelope = Outgoing(to, b"", class_, lifetime_s, receipt, key, booking)
            return _unless_refused(self._sender.send_file(envelope, file))

    def read_inbox(
        self, position: str | None, *, most: int = 1000, wait_s: float = 0, recorder: Recorder | None = None
    ) -> Page[Message | Skipped]:
        """Acknowledges everything before `position`, and returns what follows. With `most=0` it only acknowledges.

        With a `recorder`, a node that has lost its disk settles its doubts. Save it just before you store a position.
        A record begins with its first page, so the read that begins one hardly waits.
        """
        if recorder and position:
            recorder.save(position)
        if recorder and not recorder.has_begun(position):
            wait_s = min(wait_s, FIRST_WAIT_S)
        has_presented = False
        while True:
            asked_at = steady_s()
            page = self._read("/v1/inbox", position, most, wait_s, self._reader)
            if recorder:
                if record := recorder.handle_page(position, page):
                    self.call("POST", "/v1/record", record)
                    # The node may have held its entries back until now. After a loss, the position must be stored first.
                    if not (page["entries"] or page.get("has_lost_a_disk", True) or has_presented):
                        has_presented, wait_s = True, max(0.0, wait_s - (steady_s() - asked_at))
                        continue
                recorder.save_unsure()
            # The page may be that old, if this program was paused or its disk is slow.
            if steady_s() - asked_at - page.get("waited_s", 0) < _time_left_s(page):
                break
            wait_s = 0
        entries = [entry_from(entry) for entry in page["entries"]]
        self._served_tasks.extend(it.id for it in entries if isinstance(it, Message) and it.class_ == "task")
        return Page(entries, page["next"])

    def read_reports(self, position: str | None, *, most: int = 1000, wait_s: float = 0) -> Page[Report]:
        page = self._read("/v1/reports", position, most, wait_s, self._reader)
        reports, warnings = (
            [Report.from_json(it) for it in page.get(name, [])] for name in ("reports", "may_be_outdated")
        )
        return Page(reports, page["next"], warnings)

    def follow_inbox(
        self, bookmark: Bookmark, *, most: int | None = None, recorder: Recorder | None = None
    ) -> Iterator[Message | Skipped]:
        """Yields entries for ever. One counts as handled when the next is asked for.

        The position is saved after each page and when the loop ends. A crash repeats up to `most` entries.
        A `FileBookmark` gets a record beside it, unless a `recorder` is given.

        By default `most` is 1,000, but except at a post each task is read alone. The node cannot know that a task in a
        page never started.
        """
        if recorder is None and isinstance(bookmark, FileBookmark):
            recorder = Recorder(f"{bookmark.path}.record")

        in_hand: int | None = None

        def page_size() -> int:
            nonlocal most
            status = self.status()
            if status["role"] == "post":
                most = 1000
                return most
            # The node counts the last page until this read acknowledges it. An earlier run's page is of unknown size.
            return 1 if in_hand is None else max(1, min(1000, int(status.get("inbox_before_a_task", 0)) - in_hand))

        def read(position: str | None) -> Page[Message | Skipped]:
            nonlocal in_hand
            # Only a position shows a lost disk, so one is stored before anything is acted on.
            size = 0 if position is None else page_size() if most is None else most
            page = self.read_inbox(position, most=size, wait_s=LONG_POLL_S, recorder=recorder)
            in_hand = len(page.items)
            return page

        return _follow(bookmark, read, recorder)

    def follow_reports(
        self, bookmark: Bookmark, *, most: int = 1000, on_outdated: Callable[[Report], object] = _log_outdated
    ) -> Iterator[Report]:
        """Like `follow_inbox`. It needs a bookmark of its own. A warning that may be outdated goes to `on_outdated`."""

        def read(position: str | None) -> Page[Report]:
            page = self.read_reports(position, most=most, wait_s=LONG_POLL_S)
            for warning in page.may_be_outdated:
                on_outdated(warning)
            return page

        return _follow(bookmark, read)

    def watch_inbox(self, after: str | None, *, most: int = 1000, wait_s: float = 0) -> View[Message | Skipped]:
        """Looks at the inbox, whoever owns it, and acknowledges nothing. `after` is the last view's `next`."""
        return View.from_json(self._read("/v1/inbox/watch", after, most, wait_s, None), entry_from)

    def watch_reports(self, after: str | None, *, most: int = 1000, wait_s: float = 0) -> View[Report]:
        return View.from_json(self._read("/v1/reports/watch", after, most, wait_s, None), Report.from_json)

    def claim_watched(self, position: str, seen: str) -> None:
        """Has the entries up to a watched one's `next` count as served. `position` is the `next` of the latest read."""
        self.call("GET", "/v1/inbox", None, reader=self._reader, seen=seen, max=0, **{"from": position})

    def tasks_in_turn(self, *, most: int = 1000, recorder: Recorder | None = None) -> list[Message]:
        """The served tasks that may run while an earlier message waits, in order. `most` is for each issuer."""
        listed = self.call("GET", "/v1/inbox/tasks", None, max=most)["tasks"]
        if recorder:
            recorder.handle_tasks_in_turn(listed)
        self._served_tasks.extend(task["id"] for task in listed)
        return [task for it in listed if isinstance(task := entry_from(it | {"next": ""}), Message)]

    def acknowledge_ahead(self, message_ids: Iterable[str], *, skipped: bool = False) -> None:
        """Names messages that were handled before their turn. The `next` of a later page acknowledges them."""
        named = {"reader": self._reader, "ids": list(message_ids)}
        self.call("POST", "/v1/inbox/acknowledge", named, skipped=str(skipped).lower())

    def disclaim(self, message_ids: Iterable[str]) -> None:
        """Says that this reader never acted on these skipped messages."""
        self.call("POST", "/v1/inbox/disclaim", {"reader": self._reader, "ids": list(message_ids)})

    def take_over(self, log: Literal["inbox", "reports"], position: str | None) -> None:
        """Makes this application the owner, whoever is now. It acknowledges everything before `position`."""
        self.call("GET", f"/v1/{log}", None, reader=self._reader, claim="take_over", max=0, **{"from": position})

    def resign(self) -> None:
        """Lets the next reader own the inbox and the reports."""
        self.call("DELETE", "/v1/owner", reader=self._reader)

    def download(self, message: Message | Quarantined, into: BinaryIO) -> None:
        """Writes the body of an entry that is not yet acknowledged, or of a message in the quarantine."""
        path = _path_of(message.name, "quarantine") if isinstance(message, Quarantined) else _path_of(message.id)
        for offset in range(0, message.size, DOWNLOAD_STEP_BYTES):
            query = {"offset": offset, "max_bytes": DOWNLOAD_STEP_BYTES}
            for _ in self._transport.attempts():
                # Behind a proxy, a reply that was cut off can look whole.
                part = self._transport.call("GET", f"{path}/body", query, b"")
                if len(part) == min(DOWNLOAD_STEP_BYTES, message.size - offset):
                    break
            else:
                raise Unreachable(f"only a part of {path} came")
            into.write(part)

    def finish(self, task_id: str, result: Result, *, recorder: Recorder | None = None) -> None:
        """Tells the task's issuer how it went. If the call has to be repeated, the issuer may hear it twice.

        A node that has lost its disk takes the result only if this `Node` has read the task, or `recorder` has it.
        """
        was_served = task_id in self._served_tasks.copy() or (recorder is not None and recorder.was_handed(task_id))
        body = {"succeeded": result.succeeded, "text": result.text}
        self.call("POST", f"{_path_of(task_id)}/result", body, served="true" if was_served else None)

    def cancel(self, message_id: str) -> None:
        """Ends the message's lifetime now. A report says whether that was in time."""
        self.call("POST", f"{_path_of(message_id)}/cancel")

    def doubts(self) -> list[str]:
        """Messages that this node may have delivered before it lost its disk."""
        return list(self.call("GET", "/v1/doubts")["ids"])

    def settle_doubts(self, *, had: Iterable[str] = (), lacks: Iterable[str] = ()) -> None:
        self.call("POST", "/v1/doubts", {"had": list(had), "lacks": list(lacks)})

    def quarantine(self) -> Iterator[Quarantined]:
        """The readings, alerts and files whose keys are revoked. They stay until they are dropped."""
        query: Json = {}
        while page := self.call("GET", "/v1/quarantine", **query)["messages"]:
            yield from map(Quarantined.from_json, page)
            query = {"after": page[-1]["id"]}

    def drop_quarantined(self, names: Iterable[str]) -> None:
        self.call("POST", "/v1/quarantine/drop", {"names": list(names)})

    def trace(self, message_id: str) -> Json:
        return self.call("GET", _path_of(message_id))

    def status(self) -> Json:
        return self.call("GET", "/v1/status")

    def set_health(self, **gauges: float) -> None:
        """Adds up to four numbers, such as `battery=71`, to the health that goes to the post, until the node stops."""
        self.call("PUT", "/v1/health", gauges)

    def save_power(self, save: bool = True) -> None:
        """Says whether this sensor is to relay and mirror only where no other will do, until the node stops."""
        self.call("PUT", "/v1/power", {"save": save})

    def stay_awake(self, for_s: float) -> None:
        """Wakes this sensor, and keeps it awake for so long in place of any earlier such call."""
        self.call("PUT", "/v1/power/awake", {"for_s": for_s})

    def set_group(self, name: str, members: Iterable[int]) -> None:
        """This and the calls from here to `call` need a node with a `[post]` table."""
        self.call("PUT", f"/v1/post/groups/{quote(name, safe='')}", {"members": list(members)})

    def book_order(
        self, group: str, body: bytes | str, *, lifetime_s: float, key: str, file: str | None = None
    ) -> list[str]:
        """Returns `bookings` for `send_order`. Store them first, and no crash can send the order twice."""
        order = _order(group, body, lifetime_s, key, file=file)
        return list(self.call("POST", "/v1/post/bookings", order)["bookings"])

    def send_order(
        self,
        group: str,
        body: bytes | str,
        *,
        lifetime_s: float,
        key: str | None = None,
        bookings: Sequence[str] = (),
        file: str | None = None,
        after: str | None = None,
    ) -> Order:
        """Sends a task to every member. Those that are still refused after `patience_s` have the state "refused".

        `group` is a name, or words such as "41,50-59", "role:sensor" or "area:North". With `file`, the body is a file of
        that name. With `after`, each member runs the task once it has the file of the order with that key.

        Its own retries are safe even if the whole post is replaced. With `bookings`, so are yours.
        """
        key = new_key() if key is None else key
        order = _order(group, body, lifetime_s, key, file=file, after=after)
        order["bookings"] = list(bookings)
        reply: Json = {}
        for _ in self._transport.attempts():
            try:
                if not bookings:
                    order |= self.call("POST", "/v1/post/bookings", order)
                reply = self.call("POST", "/v1/post/orders", order)
            except (Refused, NotSent) as error:
                if reply:
                    raise Unreachable(
                        f"an earlier try was accepted in part, and the last one failed: {error}"
                    ) from error
                raise
            refusals = {str(member["node"]): member["refused"] for member in reply["members"] if "refused" in member}
            lapsed = {node for node, why in refusals.items() if why["cause"] == "booking_lapsed" and not bookings}
            # A booking begins with its source and its destination.
            order["bookings"] = [booking for booking in order["bookings"] if booking.split("-")[1] not in lapsed]
            if reply["cancelled"] or not (lapsed or any(why["retry"] for why in refusals.values())):
                break
        return Order.from_json(reply)

    def order(self, key: str) -> Order:
        return Order.from_json(self.call("GET", f"/v1/post/orders/{quote(key, safe='')}"))

    def cancel_order(self, key: str, *, node: int | None = None) -> Order:
        """Cancels it for one member, or for all that have no outcome yet."""
        return Order.from_json(self.call("POST", f"/v1/post/orders/{quote(key, safe='')}/cancel", node=node))

    def alerts(self, *, node: int | None = None, most: int = 100) -> list[Json]:
        """The last to arrive comes first."""
        return list(self.call("GET", "/v1/post/alerts", node=node, max=most)["alerts"])

    def acknowledge_alerts(self, through: int, *, node: int | None = None, by: str | None = None) -> None:
        """`through` is the `number` of the latest that was seen. Every post shows the operator's name, `by`."""
        signed = {} if by is None else {"by": by}
        self.call("POST", "/v1/post/alerts/acknowledge", {"through": through, "node": node, **signed})

    def files(self, *, node: int | None = None, most: int = 100) -> list[Json]:
        return list(self.call("GET", "/v1/post/files", node=node, max=most)["files"])

    def fleet_health(
        self, *, node: int | None = None, state: str | None = None, lowest: str | None = None, most: int = 100
    ) -> list[Json]:
        """The silent and the revoked come first, or else those with the `lowest` of a gauge such as "battery"."""
        return list(self.call("GET", "/v1/post/health", node=node, state=state, lowest=lowest, max=most)["nodes"])

    def history(self, node: int, field: str, *, span_s: int = 3600, step_s: int | None = None) -> list[Json]:
        """The oldest point comes first. Each is one reading, or sums up those of `step_s`."""
        fields = self.call("GET", "/v1/post/history", node=node, field=field, span_s=span_s, step_s=step_s)["fields"]
        return list(fields.get(field, []))

    def picture(self, message_id: str) -> bytes:
        return self._transport.call("GET", f"/v1/post/files/{quote(message_id, safe='')}", {}, b"")

    def set_layer(self, name: str, geojson: Json) -> None:
        self.call("PUT", f"/v1/post/layers/{quote(name, safe='')}", geojson)

    def remove_layer(self, name: str) -> None:
        self.call("DELETE", f"/v1/post/layers/{quote(name, safe='')}")

    def call(self, method: str, path: str, body: Json | None = None, **query: object) -> Json:
        """Makes any call of the HTTP interface. It must be one that is safe to repeat."""
        content = b"" if body is None else json.dumps(body).encode()
        return dict(json.loads(self._transport.call(method, path, query, content)))

    def _read(self, path: str, position: str | None, most: int, wait_s: float, reader: str | None) -> Json:
        query = {"from": position, "max": most, "wait_s": wait_s, "reader": reader}
        return dict(json.loads(self._transport.call("GET", path, query, b"", wait_s)))


def _time_left_s(page: Json) -> float:
    """That of the task with the least."""
    tasks = (entry for entry in page["entries"] if entry["class"] == "task" and "lifetime_s" in entry)
    return float(min((task["lifetime_s"] - task["age_s"] for task in tasks), default=math.inf))


def _unless_refused(answer: Accepted | Refused) -> Accepted:
    if isinstance(answer, Refused):
        raise answer
    return answer


def _path_of(message_id: str, among: str = "messages") -> str:
    return f"/v1/{among}/{quote(message_id, safe='')}"


def _follow(
    bookmark: Bookmark, read: Callable[[str | None], Page[Item]], recorder: Recorder | None = None
) -> Iterator[Item]:
    saved = bookmark.load()
    while True:
        page, handled, read_at = read(saved), saved, steady_s()
        try:
            for item in page.items:
                # A task may have expired while those before it were handled, so it is asked for again.
                is_task = isinstance(item, Message) and item.class_ == "task"
                if is_task and handled != saved and steady_s() - read_at > STALE_PAGE_S:
                    break
                yield item
                handled = item.next
            else:
                handled = page.next
        except GeneratorExit:
            # A loop that was left may be closed only after another has moved on.
            if bookmark.load() != saved:
                handled = saved
            raise
        finally:
            # Saved before it is presented, because presenting it is the acknowledgement.
            if handled is not None and handled != saved:
                if recorder:
                    recorder.save(handled)
                bookmark.save(handled)
                saved = handled


def _order(group: str, body: bytes | str, lifetime_s: float, key: str, **options: str | None) -> Json:
    given = {name: value for name, value in options.items() if value is not None}
    return {"group": group, "key": key, "lifetime_s": lifetime_s, "base64": encode(body), **given}
