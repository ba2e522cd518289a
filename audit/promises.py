"""One check for each promise. Each yields what went wrong, and an example."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from math import inf

from .air import duty_cycle_holds
from .client import BEST_POST, Json
from .faults import OUTAGES
from .fleet import NODES, POSTS, SMALL_STORES, cap_bytes
from .history import DOUBT_MARGIN_S, NAMING_S, SLACK_S, Findings, History, Story
from .orders import orders_are_true
from .secrecy import relays_read_nothing
from .watching import reports_outlive_disks, watchers_see_all

SECOND_COPY_S = 30
PATH_S = 60
DELIVERY_S = 30
FULL_CAUSES = {"store_full", "too_many_keys"}
TEMPORARY_CAUSES = FULL_CAUSES | {
    "disk_full",
    "too_many_unsettled",
    "rate_limited",
    "finding_post",
    "awaiting_key",
    "upload_interrupted",
}


def may_be_lost(history: History, story: Story) -> bool:
    written = story.tried, story.accepted
    return any(
        history.faults.may_have_burnt(loss, written, SECOND_COPY_S + SLACK_S) for loss in history.source_forgot(story)
    )


def may_end_early(history: History, story: Story) -> bool:
    """A task from after its issuer's lost disk has run, or a later one was retried before it."""
    ended = min(story.skipped, story.reported("expired"))
    return history.superseded(story) <= ended + SLACK_S or _was_retried_too_late(history, story)


def accepted_is_kept(history: History) -> Findings:
    """An accepted message is never dropped before it is delivered or expires."""
    for story in history.stories:
        if story.delivered < inf or story.earliest_end < history.ended:
            continue
        closed = story.skipped < inf and may_end_early(history, story)
        if not (closed or may_be_lost(history, story)):
            yield "never delivered", story


def keys_and_ids(history: History) -> Findings:
    """Every try of a message has one id, which no other has. A booking outlives disks, and a key restarts."""
    earlier: dict[str, Json] = {}
    for event in history.of("accepted"):
        story = history.by_id[event["id"]]
        if story.offer["key"] != event["key"]:
            yield "one id for two keys", story
        before, earlier[event["key"]] = earlier.get(event["key"]), event
        if before is None:
            continue
        since = story.source, before["t"] - SLACK_S, event["t"]
        if before["id"] != event["id"]:
            if story.offer["books"] or not history.faults.losses(*since):
                yield "two ids for one key", story
        elif event.get("repeat") is False and not history.faults.on(*since):
            yield "a repeat was called new", story
        told = event.get("outcome")
        if told == ("expired" if story.delivered < inf else "delivered"):
            yield "a repeat had a false outcome", story


def misuse_is_refused(history: History) -> Findings:
    """A key or booking fits no other message, a log has one owner, and a post tasks no stranger."""
    for event in history.of("misuse"):
        if event["cause"] != event["due"] and not event["retry"]:
            yield f"not refused as {event['due']}", event


def at_most_once(history: History) -> Findings:
    """A message reaches its destination at most once, and unchanged."""
    # A key goes with its disk, so a try that got no answer may live on under an unknown id.
    strays = [
        history.offers[event["key"]]
        for event in history.of("accepted")
        if not history.offers[event["key"]]["books"]
        and history.faults.losses(event["node"], event["tried"], event["t"])
    ]
    stray_flows = tuple(f"{each['node']}-{each['to']}-{each['class']}" for each in strays)
    # `orders_are_true` judges these.
    ordered = {each["digest"]: each["members"] for each in history.of("order")}
    ordered_ids = {each["as_id"] for each in history.of("order_shown")}
    seen = set()
    for event in history.of("delivered"):
        story = history.by_id.get(event["id"])
        if (event["id"], event["node"]) in seen:
            yield "delivered twice", story or event
        seen.add((event["id"], event["node"]))
        if event["node"] in ordered.get(event["digest"], ()):
            ordered_ids.add(event["id"])
        elif story is None:
            if all(event["digest"] != each["digest"] for each in strays):
                yield "delivered but never accepted", event
        elif event["node"] not in story.receivers or event["source"] != story.source:
            yield "wrong destination or source", story
        elif event["digest"] != story.offer["digest"]:
            yield "wrong bytes", story
    for event in history.of("reread"):
        story = history.by_id.get(event["id"])
        if story and event["digest"] != story.offer["digest"]:
            yield "wrong bytes", story
    for event in history.of("skipped") + history.of("report"):
        story = history.by_id.get(event["id"])
        if story is None:
            if not event["id"].startswith(stray_flows) and event["id"] not in ordered_ids:
                yield "word of a message that was never accepted", event
        elif event["node"] not in ((story.source,) if "outcome" in event else story.receivers):
            yield "word of another node's message", story


def refusals(history: History) -> Findings:
    """A full node refuses and says why, stays under its cap, and recovers unaided."""
    turned_down = set()
    for event in history.of("refused"):
        if event["cause"] == "not_an_issuer" and event["node"] not in POSTS:
            turned_down.add(event["key"])
        elif event["cause"] not in TEMPORARY_CAUSES or not event["retry"]:
            yield "refused for no documented reason", event
        elif event["cause"] in FULL_CAUSES and event["node"] not in SMALL_STORES:
            yield "a large store called itself full", event
        elif event["cause"] == "disk_full" and all(
            each.what != "disk_full" for each in history.faults.on(event["node"], event["t"] - DELIVERY_S, event["t"])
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
    latest: dict[tuple[object, ...], int] = {}
    for story in history.stories:
        groups = (story.offer.get("group") or "").rpartition("-")[0]
        stream = (*map(story.offer.get, ("node", "to", "class", "for_all")), groups)
        # A key that went with its disk makes a second message, which has no place.
        place = places.pop(story.offer["key"], latest.get(stream, 0))
        if place < latest.get(stream, 0):
            yield "accepted out of turn", story
        latest[stream] = place


def groups_are_whole(history: History) -> Findings:
    """A group is accepted for all its members or for none, and its file comes with its name."""
    replies: dict[tuple[str, float], list[Json]] = defaultdict(list)
    for event in history.of("accepted"):
        if group := history.offers[event["key"]].get("group"):
            replies[group, event["tried"]].append(event)
    for (group, _), reply in replies.items():
        since = reply[0]["node"], history.offers[reply[0]["key"]]["t"], reply[0]["t"]
        if len({event["repeat"] for event in reply}) > 1 and not history.faults.losses(*since):
            yield "a group was accepted in part", group
    for event in history.of("delivered"):
        story = history.by_id.get(event["id"])
        if story and event.get("name") != story.offer.get("name"):
            was_old = any(each.what == "upgrade" for each in history.faults.on(event["node"], story.tried, inf))
            if event.get("name") or not was_old:
                yield "wrong name", story


def some_post_has_it(history: History) -> Findings:
    """A message for any post reaches one, as promptly as any other, and its source hears the truth."""
    for story in history.for_any_post:
        expired, doubted = story.reported("expired"), story.reported("in_doubt")
        if story.reported("delivered") < story.delivered:
            yield "receipt before any post had it", story
        if max(story.delivered, expired) < inf:
            yield "at a post, and reported expired", story
        # A post skips its own copy once another post has delivered the message.
        had = {each["node"]: each["t"] for each in story.events if each["event"] == "delivered"}
        skips = [
            each["t"]
            for each in story.events
            if each["event"] == "skipped" and each["t"] < had.get(sum(POSTS) - each["node"], inf)
        ]
        if min(*skips, expired, story.reported("overdue")) < story.earliest_end - SLACK_S:
            yield "ended early, for any post", story
        yield from _retractions(story)
        at_posts = [_at_post(story, post) for post in POSTS]
        if any(each.asked > each.latest_end and not history.was_given_again(each) for each in at_posts):
            yield "handed over after its lifetime", story
        if doubted < inf and not any(_may_be_doubted(history, each, doubted) for each in at_posts):
            yield "in doubt, with no disk lost", story
        if may_be_lost(history, story):
            continue
        due = _due_at_some_post(history, story)
        if story.delivered == inf and history.ended <= story.earliest_end:
            yield "reached no post", story
        elif due <= story.earliest_end and story.closed > due:
            yield "late at every post", story
        is_owed_word = story.offer["receipt"] or story.delivered == inf or story.reported("overdue") < inf
        final = min(expired, doubted, story.reported("delivered"))
        if is_owed_word and final == inf and not history.source_forgot(story):
            yield "no word from the posts", story


def _at_post(story: Story, post: int) -> Story:
    events = [each for each in story.events if each["node"] in (story.source, post)]
    return replace(story, offer=story.offer | {"to": post}, events=events)


def _due_at_some_post(history: History, story: Story) -> float:
    """It waits for the nearest post, which a client cannot tell, but not for one that has been down for 60 s."""

    def due(post: int, since: float) -> float:
        return history.awake(post, deadline(history, story.source, post, since))

    detours = (
        (due(sum(POSTS) - each.node, max(story.accepted, each.start + PATH_S)), each.end)
        for each in history.faults.all
        if each.node in POSTS and each.what in OUTAGES
    )
    return min([max(due(post, story.accepted) for post in POSTS), *(at for at, back in detours if at <= back)])


def _may_be_doubted(history: History, story: Story, at: float) -> bool:
    losses = history.faults.losses(story.destination, story.tried - DOUBT_MARGIN_S, at)
    return bool(losses) or history.was_passed_over(story) or _may_have_been_a_repeat(history, story, at)


def _may_have_been_a_repeat(history: History, story: Story, at: float) -> bool:
    """A task that never ran went with its issuer's disk, and its device has been sent on an errand by that issuer."""
    errands = (it for it in history.of("order") if "after" in it and it["node"] == story.source and it["t"] < at)
    return (
        story.is_task
        and story.delivered == inf
        and any(loss.start < at for loss in history.source_forgot(story))
        and any(story.destination in it["members"] for it in errands)
    )


def sensors_sleep(history: History) -> Findings:
    """A sensor that may sleep does so."""
    slept = {event["node"] for event in history.of("slept") if event["total_s"]}
    for node in NODES:
        if history.sleep_s(node) and node not in slept:
            yield "never slept", node


def only_issuers(history: History) -> Findings:
    """A sensor cannot issue tasks."""
    for story in history.stories:
        if story.is_task and story.source not in POSTS:
            yield "a sensor's task was accepted", story


def best_post_is_in_reach(history: History) -> Findings:
    """The best post is a post, and not one that has been cut off for 60 s while another was in reach."""
    for story in history.stories:
        if story.offer["to"] != BEST_POST:
            continue
        since, until = story.offer["t"] - PATH_S, story.accepted
        spans = {post: history.faults.connected(story.source, post) for post in POSTS}
        if story.destination not in POSTS:
            yield "the best post is no post", story
        elif all(end < since or until < start for start, end in spans[story.destination]) and any(
            start <= since and until <= end for post in POSTS for start, end in spans[post]
        ):
            yield "the best post was out of reach", story


def _was_retried_too_late(history: History, story: Story) -> bool:
    """After its issuer's lost disk, a later task of its flow was retried first, and ran as this one ended."""
    ended = min(story.skipped, story.reported("expired"))
    flow, _, number = story.id.rpartition("-")
    for loss in history.source_forgot(story) if story.is_task and number.isdecimal() else ():
        since = (each["id"].rpartition("-") for each in history.of("accepted") if loss.end < each["t"] < story.skipped)
        numbers = [int(other) for its_flow, _, other in since if its_flow == flow]
        before = numbers[: numbers.index(int(number))] if int(number) in numbers else []
        later = (history.by_id[f"{flow}-{other}"] for other in before if other > int(number))
        if any(each.delivered <= ended + SLACK_S for each in later):
            return True
    return False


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
        if story.asked > story.latest_end and not history.was_given_again(story):
            yield "handed over after its lifetime", story
        glimpsed, expired = story.when("glimpsed"), story.reported("expired")
        if max(glimpsed, expired) < inf and not (
            history.destination_forgot(story.destination, glimpsed - SLACK_S, expired)
            or glimpsed < history.settled(story) < expired
        ):
            yield "served, and reported expired", story
        doubted = story.reported("in_doubt")
        if doubted < inf and not _may_be_doubted(history, story, doubted):
            yield "in doubt, with no disk lost", story
        yield from _retractions(story)
        for event in story.events:
            if event.get("outcome") == "finished" and event["text"] != f"did {story.id}":
                yield "wrong result", story


def _is_cancelled_unseen(history: History, story: Story) -> bool:
    """Within its lifetime, `expired` must wait until the application has had `skipped`."""
    expired = story.reported("expired")
    full_end = story.tried + story.offer["lifetime_s"]
    return story.when("cancel") < expired < min(story.skipped, full_end - SLACK_S) and not may_end_early(history, story)


def _retractions(story: Story) -> Findings:
    for event in story.after_final_report():
        if event.get("outcome") == "overdue":
            yield "overdue after a final report", story
        elif event.get("outcome") == "in_doubt":
            yield "in doubt after a final report", story


def _lapsed_in_doubt(history: History, story: Story) -> bool:
    """A device must write `skipped` before it passes a task that it forgot having run."""
    settled = history.settled(story)
    was_reminded = settled + SLACK_S < story.earliest_end
    last_knew = max(story.delivered, settled) if was_reminded else story.delivered
    written = max(last_knew, history.acknowledged(story))
    losses = history.faults.losses(story.destination, last_knew, story.skipped)
    return (
        story.is_task
        and story.earliest_end <= story.skipped
        and any(each.since <= written + SLACK_S for each in losses)
    )


def _untold(history: History, story: Story) -> float:
    """From when its source keeps a doubt to itself, as a lost disk may have reported its end."""
    since = story.tried - DOUBT_MARGIN_S
    losses = history.faults.losses(story.source, story.tried)
    is_doubted = history.faults.losses(story.destination, since)
    return losses[0].start if losses and is_doubted else inf


def reports_come(history: History) -> Findings:
    """The source hears of each expiry, each task's fate and each receipt asked for."""
    for story in history.stories:
        if history.source_forgot(story):
            continue
        final = story.reported("delivered", "expired")
        outlasted = story.earliest_end < min(history.ended, history.settled(story) + SLACK_S)
        if outlasted or history.was_passed_over(story):
            # A doubt that outlasts its message's lifetime, or is cancelled, is never settled.
            final = min(final, story.reported("in_doubt"), _untold(history, story))
        if story.delivered == inf:
            if min(story.earliest_end, story.skipped) < history.ended and final == inf:
                yield "no final expiry report", story
        elif final == inf and (story.is_task or story.offer["receipt"]):
            yield "no receipt", story
        elif final == inf and story.reported("overdue") < inf:
            yield "overdue never settled", story
        elif final == inf and story.reported("in_doubt") < inf:
            yield "doubt never settled", story
        due = story.latest_end + 2 * SLACK_S + history.sleep_s(story.source)
        if (
            min(story.delivered, history.ended, final) > due
            and story.reported("overdue") > due
            and all(each.what == "clock" for each in history.faults.on(story.source, story.tried, due))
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


def blockers_are_named(history: History) -> Findings:
    """An issuer is told which tasks hold up the rest. Only a lost disk makes any that it must cancel."""
    for story in history.stories:
        ends, released = (story.source, story.destination), story.when("released")
        neglected = story.when("neglected")
        if min(neglected, released) == inf:
            continue
        losses = history.losses_around(story)
        since = max([story.accepted] + [each.end for each in losses])
        if neglected < inf:
            since = max(since, neglected)
        due = history.awake(ends[1], deadline(history, *ends, since + NAMING_S))
        over = min(story.earliest_end, story.reported("delivered", "expired"))
        if due < min(story.when("named"), over):
            yield "a blocker was not named", story
        if released < min(story.closed, story.latest_end) and (
            history.was_cleared(story, released) or (not losses and deadline(history, *ends, story.accepted) < released)
        ):
            yield "a task had to be cancelled for no reason", story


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
        if story.is_task:
            due = max(due, deadline(history, *ends, history.freed(story)))
        due = history.awake(story.destination, due)
        if due <= story.earliest_end and story.closed > due:
            yield "late on a connected path", story


def prompt_receipts(history: History) -> Findings:
    """The same holds for a receipt, on the way back."""
    for story in history.stories:
        since = max(history.acknowledged(story), story.accepted)
        due = deadline(history, story.destination, story.source, since)
        # `reports_come` judges one that never came.
        if due < story.reported("delivered") < inf and all(
            each.what != "reports_unread" for each in history.faults.on(story.source, due, due)
        ):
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
            story.offer["class"] == owed["class"] and _may_linger(history, story) for story in history.stories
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
    misuse_is_refused,
    at_most_once,
    refusals,
    batch_order,
    groups_are_whole,
    orders_are_true,
    some_post_has_it,
    relays_read_nothing,
    duty_cycle_holds,
    sensors_sleep,
    only_issuers,
    best_post_is_in_reach,
    reports_are_true,
    reports_come,
    reports_outlive_disks,
    watchers_see_all,
    task_order,
    blockers_are_named,
    prompt_delivery,
    prompt_receipts,
    nothing_is_left,
]
