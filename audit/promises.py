"""One check for each promise. Each yields what went wrong, and an example."""

from collections.abc import Callable, Iterator
from math import inf

from .client import Json
from .fleet import NODES, POSTS, cap_bytes, neighbours
from .history import History, Story

Findings = Iterator[tuple[str, Story | object]]

# For a reply to reach a busy client.
SLACK_S = 2
SECOND_COPY_S = 30
# A minute's silence, and then the time for another copy.
REPAIR_S = 90
PATH_S = 60
DELIVERY_S = 30
CANCELLED_OVERDUE_S = 10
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
    """After a lost disk at either end, a task is skipped rather than run out of order."""
    forgotten = story.is_task and bool(history.source_forgot(story))
    return forgotten or history.was_overtaken(story)


def accepted_is_kept(history: History) -> Findings:
    """An accepted message is never dropped before it is delivered or expires."""
    for story in history.stories:
        if story.when("delivered") < inf or story.earliest_end < history.ended:
            continue
        closed = story.when("skipped") < inf and may_end_early(history, story)
        if not (closed or may_be_lost(history, story)):
            yield "never delivered", story


def keys_and_ids(history: History) -> Findings:
    """A key yields one message, and an id is never used again."""
    latest: dict[str, Story] = {}
    for event in history.of("accepted"):
        story = history.by_id[event["id"]]
        if story.offer["key"] != event["key"]:
            yield "one id for two keys", story
        earlier = latest.get(event["key"], story)
        losses = history.source_forgot(earlier)
        lost = any(each.start <= event["t"] for each in losses)
        if not (earlier is story or lost or _key_pushed_out(history, earlier, story)):
            yield "two ids for one key", story
        latest[event["key"]] = story


def _key_pushed_out(history: History, first: Story, second: Story) -> bool:
    kept = max(64, cap_bytes(first.source) * 4 // 5 // 1024)
    return kept <= sum(
        story.source == first.source and first.tried < story.accepted < second.accepted
        for story in history.stories
        if story is not first
    )


def at_most_once(history: History) -> Findings:
    """A message reaches its destination at most once, and unchanged."""
    # A submission that got no answer, from a disk that then went, has no known id.
    unanswered = {
        history.offers[key]["digest"]
        for event in history.of("unanswered")
        if history.faults.losses(event["node"], event["t"] - SLACK_S)
        for key in event["keys"]
    }
    seen = set()
    for event in history.of("delivered"):
        story = history.by_id.get(event["id"])
        if event["id"] in seen:
            yield "delivered twice", story or event
        seen.add(event["id"])
        if story is None:
            if event["digest"] not in unanswered:
                yield "delivered but never accepted", event
        elif (event["node"], event["source"]) != (story.destination, story.source):
            yield "wrong destination or source", story
        elif event["digest"] != story.offer["digest"]:
            yield "wrong bytes", story


def refusals(history: History) -> Findings:
    """A full node refuses and says why, stays under its cap, and recovers unaided."""
    turned_down = set()
    for event in history.of("refused"):
        if event["cause"] == "not_an_issuer" and event["node"] not in POSTS:
            turned_down.add(event["key"])
        elif event["cause"] not in TEMPORARY_CAUSES or not event["retry"]:
            yield "refused for no documented reason", event
    accepted = {event["key"] for event in history.of("accepted")}
    for key in history.offers.keys() - accepted - turned_down:
        yield "never accepted", key
    for event in history.of("size"):
        if event["bytes"] > cap_bytes(event["node"]):
            yield "store over its cap", event


def only_issuers(history: History) -> Findings:
    """A sensor cannot issue tasks."""
    for story in history.stories:
        if story.is_task and story.source not in POSTS:
            yield "a sensor's task was accepted", story


def reports_are_true(history: History) -> Findings:
    """Reports are true, and nothing ends early, whatever the clocks do."""
    for story in history.stories:
        delivered = story.when("delivered")
        if story.reported("delivered", "finished") < delivered:
            yield "receipt before delivery", story
        if delivered < inf and story.reported("expired") < inf:
            yield "delivered, and reported expired", story
        if delivered < inf and story.when("skipped") < inf:
            yield "delivered, and skipped", story
        ended = min(story.when("skipped"), story.reported("expired"))
        if ended < story.earliest_end - SLACK_S and not may_end_early(history, story):
            yield "expired early", story
        if story.reported("overdue") < story.earliest_end - SLACK_S:
            yield "overdue early", story
        if story.reported("in_doubt") < inf and not history.faults.losses(
            story.destination, story.tried - PATH_S
        ):
            yield "in doubt, with no disk lost", story
        for event in story.events:
            if (
                event.get("outcome") == "finished"
                and event["text"] != f"did {story.id}"
            ):
                yield "wrong result", story


def reports_come(history: History) -> Findings:
    """The source hears of each expiry, each task's fate and each receipt asked for."""
    for story in history.stories:
        if history.source_forgot(story):
            continue
        final = story.reported("delivered", "expired")
        if story.earliest_end < history.ended:
            # Once its lifetime is over, a doubt about a message is never settled.
            final = min(final, story.reported("in_doubt"))
        if story.when("delivered") == inf:
            if story.earliest_end < history.ended and final == inf:
                yield "no final expiry report", story
        elif final == inf and (story.is_task or story.offer["receipt"]):
            if not history.faults.losses(story.source, story.tried):
                yield "no receipt", story
        elif final == inf and story.reported("overdue") < inf:
            yield "overdue never settled", story
        grace_s = CANCELLED_OVERDUE_S if story.when("cancel") < inf else SLACK_S
        due = story.latest_end + grace_s + SLACK_S
        if (
            min(story.when("delivered"), history.ended, final) > due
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
    """Tasks run in issue order and in their lifetime, past none not reported expired."""
    for chain in history.task_chains.values():
        next_ran = inf
        for story in reversed(chain):
            ran = story.when("delivered")
            written_off = min(story.when("skipped"), story.reported("expired"))
            if next_ran < ran < inf:
                yield "ran after a later task", story
            passed_over = ran == inf and next_ran + SLACK_S < written_off
            if passed_over and not (
                history.source_forgot(story) or history.was_in_doubt(story)
            ):
                yield "passed over with no expiry report", story
            next_ran = min(next_ran, ran)
            # The read that got it began after its lifetime, so no delay explains it.
            if any(each.get("asked", 0) > story.latest_end for each in story.events):
                yield "started after its lifetime", story


def prompt_delivery(history: History) -> Findings:
    """Once a path has existed for 60 s, queued messages arrive within 30 s."""
    for story in history.stories:
        if history.source_forgot(story) and may_be_lost(history, story):
            continue
        for start, end in history.faults.connected(story.source, story.destination):
            due = max(start + PATH_S, story.accepted) + DELIVERY_S
            settled = min(story.when("delivered"), story.when("skipped"))
            if due <= min(end, story.earliest_end) and settled > due:
                yield "late on a connected path", story
                break


def nothing_is_left(history: History) -> Findings:
    """No node ends by itself, and a healed mesh holds nothing back."""
    for event in history.of("exited") + history.of("client_failed"):
        yield event["event"], event
    for event in history.of("call_refused"):
        around = (event["t"] - PATH_S, event["t"])
        # A node that lost its disk no longer knows the task that is being finished.
        if not event["retry"] and not history.faults.losses(event["node"], *around):
            yield "a documented call failed", event
    statuses = {event["node"]: event["status"] for event in history.of("status")}
    for node in NODES:
        if node not in statuses:
            yield "no status at the end", node
        elif left := _leftovers(history, node, statuses[node]):
            yield "left over at the end", (node, left)


def _leftovers(history: History, node: int, status: Json) -> Json:
    waiting = ("in_doubt", "tasks_behind_a_gap", "inbox_unread", "reports_unread")
    left = {name: status[name] for name in waiting if status[name]}
    for owed in status["owed"]:
        allowed = owed["messages"] and sum(
            story.offer["class"] == owed["class"] and _may_linger(history, node, story)
            for story in history.stories
        )
        if owed["messages"] > allowed:
            left[owed["class"]] = owed["messages"]
    return left


def _may_linger(history: History, node: int, story: Story) -> bool:
    if story.latest_end < history.ended:
        return False
    # A mirror need not hear how a doubt was settled.
    if story.source in neighbours(node) and history.was_in_doubt(story):
        return True
    # Nobody can know that the rest of a file burnt with its source.
    is_missing_file = story.offer["class"] == "bulk" and story.when("delivered") == inf
    return is_missing_file and may_be_lost(history, story)


CHECKS: list[Callable[[History], Findings]] = [
    accepted_is_kept,
    keys_and_ids,
    at_most_once,
    refusals,
    only_issuers,
    reports_are_true,
    reports_come,
    task_order,
    prompt_delivery,
    nothing_is_left,
]
