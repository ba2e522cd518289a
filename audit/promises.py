"""One check for each promise. Each yields what went wrong, and an example."""

from collections.abc import Callable, Iterator
from math import inf

from .client import Json
from .fleet import NODES, POSTS, SMALL_STORES, cap_bytes, neighbours
from .history import DOUBT_MARGIN_S, SLACK_S, History, Story

Findings = Iterator[tuple[str, Story | object]]

SECOND_COPY_S = 30
# A minute's silence, and then the time for another copy.
REPAIR_S = 90
PATH_S = 60
DELIVERY_S = 30
TEMPORARY_CAUSES = {"store_full", "disk_full", "too_many_unsettled", "rate_limited"}


def may_be_lost(history: History, story: Story) -> bool:
    """Its source's disk went before a second copy was due, or along with a neighbour's."""
    faults = history.faults
    for loss in history.source_forgot(story):
        written = max(
            [story.accepted]
            + [
                other.end + REPAIR_S - SECOND_COPY_S
                for neighbour in neighbours(story.source)
                for other in faults.losses(neighbour, story.tried, loss.end)
            ]
        )
        due = faults.second_copy_due(story.source, written, SECOND_COPY_S + SLACK_S)
        later = (loss.start, loss.end + REPAIR_S)
        if due > loss.start or any(
            faults.losses(neighbour, *later) for neighbour in neighbours(story.source)
        ):
            return True
    return False


def may_end_early(history: History, story: Story) -> bool:
    """A task from after its issuer's lost disk has run, or it was skipped in doubt."""
    ended = min(story.skipped, story.reported("expired"))
    if history.given_up(story) and story.skipped <= ended + SLACK_S:
        # Only the application's word that it lacks the task can make `expired` true.
        was_settled = history.settled(story) < inf
        if was_settled or story.reported("expired") == inf:
            return True
    return history.superseded(story) <= ended + SLACK_S


def accepted_is_kept(history: History) -> Findings:
    """An accepted message is never dropped before it is delivered or expires."""
    for story in history.stories:
        if story.delivered < inf or story.earliest_end < history.ended:
            continue
        closed = story.skipped < inf and may_end_early(history, story)
        if not (closed or may_be_lost(history, story)):
            yield "never delivered", story


def keys_and_ids(history: History) -> Findings:
    """Every try of a message has one id, whatever becomes of the disks, and no other message has it."""
    ids: dict[str, str] = {}
    for event in history.of("accepted"):
        story = history.by_id[event["id"]]
        if story.offer["key"] != event["key"]:
            yield "one id for two keys", story
        if ids.setdefault(event["key"], event["id"]) != event["id"]:
            yield "two ids for one key", story
    for event in history.of("mistaken"):
        yield "another body taken for a retry", event


def at_most_once(history: History) -> Findings:
    """A message reaches its destination at most once, and unchanged."""
    seen = set()
    for event in history.of("delivered"):
        story = history.by_id.get(event["id"])
        if event["id"] in seen:
            yield "delivered twice", story or event
        seen.add(event["id"])
        if story is None:
            yield "delivered but never accepted", event
        elif (event["node"], event["source"]) != (story.destination, story.source):
            yield "wrong destination or source", story
        elif event["digest"] != story.offer["digest"]:
            yield "wrong bytes", story
    for event in history.of("skipped") + history.of("report"):
        story = history.by_id.get(event["id"])
        if story is None:
            yield "word of a message that was never accepted", event
        elif event["node"] != (
            story.source if "outcome" in event else story.destination
        ):
            yield "word of another node's message", story


def refusals(history: History) -> Findings:
    """A full node refuses and says why, stays under its cap, and recovers unaided."""
    turned_down = set()
    for event in history.of("refused"):
        if event["cause"] == "not_an_issuer" and event["node"] not in POSTS:
            turned_down.add(event["key"])
        elif event["cause"] not in TEMPORARY_CAUSES or not event["retry"]:
            yield "refused for no documented reason", event
        elif event["cause"] == "store_full" and event["node"] not in SMALL_STORES:
            yield "a large store called itself full", event
        elif event["cause"] == "disk_full" and all(
            each.what != "disk_full"
            for each in history.faults.on(
                event["node"], event["t"] - DELIVERY_S, event["t"]
            )
        ):
            yield "a disk with room was called full", event
    accepted = {event["key"] for event in history.of("accepted")}
    for key in history.offers.keys() - accepted - turned_down:
        yield "never accepted", key
    for event in history.of("size"):
        if event["bytes"] > cap_bytes(event["node"]):
            yield "store over its cap", event


def batch_order(history: History) -> Findings:
    """No message of a batch is accepted ahead of an earlier one that was refused."""
    places = {key: place for place, key in enumerate(history.offers)}
    latest: dict[tuple[int, int, str], int] = {}
    for story in history.stories:
        stream = story.source, story.destination, story.offer["class"]
        place = places[story.offer["key"]]
        if place < latest.get(stream, 0):
            yield "accepted out of turn", story
        latest[stream] = place


def only_issuers(history: History) -> Findings:
    """A sensor cannot issue tasks."""
    for story in history.stories:
        if story.is_task and story.source not in POSTS:
            yield "a sensor's task was accepted", story


def reports_are_true(history: History) -> Findings:
    """Reports are true, and nothing ends early or late, whatever the clocks do."""
    for story in history.stories:
        delivered = story.when("delivered")
        if story.reported("delivered", "finished") < story.delivered:
            yield "receipt before delivery", story
        if delivered < inf and story.reported("expired") < inf:
            yield "delivered, and reported expired", story
        if max(delivered, story.skipped) < inf and not _lapsed_in_doubt(history, story):
            yield "delivered, and skipped", story
        ended = min(story.when("skipped"), story.reported("expired"))
        if ended < story.earliest_end - SLACK_S and not may_end_early(history, story):
            yield "expired early", story
        if _is_cancelled_unseen(history, story):
            yield "cancellation confirmed before it was read", story
        overdue = story.reported("overdue")
        if overdue < story.earliest_end - SLACK_S:
            yield "overdue early", story
        # The read that got it began after its lifetime, so no delay explains it.
        if any(each.get("asked", 0) > story.latest_end for each in story.events):
            yield "handed over after its lifetime", story
        doubted = story.reported("in_doubt")
        if doubted < inf and not history.faults.losses(
            story.destination, story.tried - DOUBT_MARGIN_S, doubted
        ):
            yield "in doubt, with no disk lost", story
        yield from _retractions(history, story)
        for event in story.events:
            if (
                event.get("outcome") == "finished"
                and event["text"] != f"did {story.id}"
            ):
                yield "wrong result", story


def _is_cancelled_unseen(history: History, story: Story) -> bool:
    """Within its lifetime, `expired` must wait until the application has had `skipped`."""
    expired = story.reported("expired")
    full_end = story.tried + story.offer["lifetime_s"]
    return story.when("cancel") < expired < min(
        story.skipped, full_end - SLACK_S
    ) and not may_end_early(history, story)


def _retractions(history: History, story: Story) -> Findings:
    """Only the loss of both disks can bring doubt on a final report."""
    final = story.reported("delivered", "expired")
    for event in story.after_final_report():
        if event.get("outcome") == "overdue":
            yield "overdue after a final report", story
        elif event.get("outcome") == "in_doubt" and not (
            history.faults.losses(story.source, final, event["t"])
            and history.faults.losses(
                story.destination, story.tried - DOUBT_MARGIN_S, event["t"]
            )
        ):
            yield "in doubt after a final report", story


def _lapsed_in_doubt(history: History, story: Story) -> bool:
    """A device must write `skipped` before it passes a task that it forgot having run."""
    settled = history.settled(story)
    end = story.skipped if history.given_up(story) else story.earliest_end
    was_reminded = settled + SLACK_S < min(end, story.earliest_end)
    last_knew = max(story.delivered, settled) if was_reminded else story.delivered
    return (
        story.is_task
        and end <= story.skipped
        and history.destination_forgot(story.destination, last_knew, story.skipped)
    )


def reports_come(history: History) -> Findings:
    """The source hears of each expiry, each task's fate and each receipt asked for."""
    for story in history.stories:
        if history.source_forgot(story):
            continue
        final = story.reported("delivered", "expired")
        outlasted = story.earliest_end < min(
            history.ended, history.settled(story) + SLACK_S
        )
        if outlasted or history.given_up(story):
            # A doubt that outlasts its message's lifetime, or a task's minute, is never settled.
            final = min(final, story.reported("in_doubt"))
        if story.delivered == inf:
            if min(story.earliest_end, story.skipped) < history.ended and final == inf:
                yield "no final expiry report", story
        elif final == inf and (story.is_task or story.offer["receipt"]):
            yield "no receipt", story
        elif final == inf and story.reported("overdue") < inf:
            yield "overdue never settled", story
        elif final == inf and story.reported("in_doubt") < inf:
            yield "doubt never settled", story
        due = story.latest_end + 2 * SLACK_S
        if (
            min(story.delivered, history.ended, final) > due
            and story.reported("overdue") > due
            and all(
                each.what == "clock"
                for each in history.faults.on(story.source, story.tried, due)
            )
        ):
            yield "overdue raised late", story
        finished = story.when("finished")
        if (
            finished < inf
            and story.reported("finished") == inf
            and not history.faults.losses(story.destination, finished - SLACK_S)
            and not history.faults.losses(story.source, story.tried)
        ):
            yield "result never reported", story


def task_order(history: History) -> Findings:
    """Tasks run in issue order, and past none that was not reported expired."""
    for chain in history.task_chains.values():
        next_ran = inf
        for story in reversed(chain):
            ran = story.when("delivered")
            if next_ran < ran < inf:
                yield "ran after a later task", story
            closed = min(story.delivered, story.skipped, story.reported("expired"))
            closed = min(closed, history.superseded(story))
            if ran == inf and next_ran + SLACK_S < closed:
                yield "passed over with no expiry report", story
            next_ran = min(next_ran, ran)


def deadline(history: History, sender: int, receiver: int, since: float) -> float:
    """When the 30 s are first up, on a path that has existed for 60 s and still does."""
    spans = history.faults.connected(sender, receiver)
    dues = ((max(start + PATH_S, since) + DELIVERY_S, end) for start, end in spans)
    return next((due for due, end in dues if due <= end), inf)


def prompt_delivery(history: History) -> Findings:
    """Once a path has existed for 60 s, messages are taken and arrive within 30 s."""
    for story in history.stories:
        ends = story.source, story.destination
        taken_by = deadline(history, *ends, story.offer["t"])
        if story.accepted > taken_by:
            yield "refused on a connected path", story
        if history.source_forgot(story) and may_be_lost(history, story):
            continue
        due = deadline(history, *ends, story.accepted)
        if due <= story.earliest_end and min(story.delivered, story.skipped) > due:
            yield "late on a connected path", story


def prompt_receipts(history: History) -> Findings:
    """The same holds for a receipt, on the way back."""
    for story in history.stories:
        since = max(story.delivered, story.accepted)
        due = deadline(history, story.destination, story.source, since)
        # `reports_come` judges one that never came.
        if due < story.reported("delivered") < inf:
            yield "late receipt on a connected path", story


def nothing_is_left(history: History) -> Findings:
    """No node ends by itself, and a healed mesh holds nothing back."""
    for event in history.of("exited") + history.of("client_failed"):
        yield event["event"], event
    for event in history.of("call_refused"):
        around = (event["t"] - PATH_S, event["t"])
        # A node that lost its disk no longer has the body of an entry just served.
        if not event["retry"] and not history.faults.losses(event["node"], *around):
            yield "a documented call failed", event
    statuses = {event["node"]: event["status"] for event in history.of("status")}
    for node in NODES:
        if node not in statuses:
            yield "no status at the end", node
        elif left := _leftovers(history, statuses[node]):
            yield "left over at the end", (node, left)


def _leftovers(history: History, status: Json) -> Json:
    waiting = ("in_doubt", "tasks_behind_a_gap", "inbox_unread", "reports_unread")
    left = {name: status[name] for name in waiting if status[name]}
    for owed in status["owed"]:
        allowed = owed["messages"] and sum(
            story.offer["class"] == owed["class"] and _may_linger(history, story)
            for story in history.stories
        )
        if owed["messages"] > allowed:
            left[owed["class"]] = owed["messages"]
    return left


def _may_linger(history: History, story: Story) -> bool:
    if story.latest_end < history.ended:
        return False
    # Nobody can know that the rest of a file burnt with its source.
    is_missing_file = story.offer["class"] == "bulk" and story.when("delivered") == inf
    return is_missing_file and may_be_lost(history, story)


CHECKS: list[Callable[[History], Findings]] = [
    accepted_is_kept,
    keys_and_ids,
    at_most_once,
    refusals,
    batch_order,
    only_issuers,
    reports_are_true,
    reports_come,
    task_order,
    prompt_delivery,
    prompt_receipts,
    nothing_is_left,
]
