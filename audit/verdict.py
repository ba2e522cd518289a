"""Prints what a record shows, and whether each promise was kept."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from enum import IntEnum
from math import inf

from .client import BEST_POST
from .history import History, Story
from .promises import CHECKS, DELIVERY_S, deadline, may_be_lost

EXAMPLES = 3
LATENESS = {"late on a connected path", "late at every post", "late receipt on a connected path"}
STILL_OWED = {
    *("no receipt", "no final expiry report", "no word from the posts", "result never reported"),
    *("overdue never settled", "doubt never settled", "a blocker was not named", "never slept"),
    *("an order is still on its way", "an order showed no outcome", "left over at the end"),
}


class Verdict(IntEnum):
    """The command's exit code."""

    kept = 0
    BROKEN = 1
    UNFINISHED = 4
    """Nothing is known to be lost or false, but something had yet to come at the end."""
    LATE = 3


def worst(verdicts: Iterable[Verdict]) -> Verdict:
    return min(verdicts, key=list(Verdict).index, default=Verdict.kept)


def weigh(what: str, example: object) -> Verdict:
    is_held = isinstance(example, Story) and example.when("held") < inf
    if what in STILL_OWED or (what in ("never delivered", "reached no post") and is_held):
        return Verdict.UNFINISHED
    return Verdict.LATE if what in LATENESS else Verdict.BROKEN


def judge(history: History) -> Verdict:
    _describe(history)
    verdicts = []
    for check in CHECKS:
        findings = defaultdict(list)
        for what, example in check(history):
            findings[weigh(what, example), what].append(example)
        print(f"{worst(verdict for verdict, _ in findings).name:6}  {check.__doc__}")
        for (verdict, what), examples in findings.items():
            verdicts.append(verdict)
            print(f"        {what}: {len(examples)} ({verdict.name})")
            for each in examples[:EXAMPLES]:
                print(" " * 9, history.tell(each) if isinstance(each, Story) else each)
    return worst(verdicts)


def _describe(history: History) -> None:
    """A promise that was never put to the test shows here as a missing figure."""
    print(f"{history.ended - history.began:.0f} s, with these faults:")
    for fault in sorted(history.faults.all, key=lambda each: each.start):
        start, end = fault.start - history.began, fault.end - history.began
        victims = sorted(fault.side) or fault.node
        print(f"  {start:6.1f} to {end:6.1f}  {fault.what} {victims}")
    orphans = [
        story
        for story in history.stories
        if any(
            story.when("delivered") > loss.start and story.latest_end > history.ended
            for loss in history.source_forgot(story)
        )
    ]
    tallies = {
        "accepted": Counter(story.offer["class"] for story in history.stories),
        "best post": Counter(story.destination for story in history.stories if story.offer["to"] == BEST_POST),
        "alerts for all posts": Counter(story.destination for story in history.stories if story.offer.get("for_all")),
        "members of groups": Counter(story.offer["class"] for story in history.stories if story.offer.get("group")),
        "for any post, by posts reached": Counter(
            sum(each["event"] == "delivered" for each in story.events) for story in history.for_any_post
        ),
        "members of orders": Counter(
            {(each["key"], each["member"]): each["state"] for each in history.of("order_shown")}.values()
        ),
        "bodies legible on a disk": Counter(event["node"] for event in history.of("legible")),
        "seconds stopped in sleep": {event["node"]: event["total_s"] for event in history.of("slept")},
        "inboxes": {kind: len(history.of(kind)) for kind in ("delivered", "skipped")},
        "reports": Counter(event["outcome"] for event in history.of("report")),
        "refusals": Counter(event["cause"] for event in history.of("refused")),
        "doubts": {side: sum(len(event[side]) for event in history.of("settled")) for side in ("had", "lacks")},
        "records presented": Counter(event["node"] for event in history.of("recorded")),
        "tasks left in doubt": Counter(event["node"] for event in history.of("neglected")),
        "pages taken impolitely": Counter(event["name"] for event in history.of("manner")),
        "misuses": Counter(event["cause"] for event in history.of("misuse")),
        "watchers": {
            "saw": sum(len(view["items"]) for view in history.of("watched")),
            "missed": sum(view["missed"] for view in history.of("watched")),
        },
        "excused": {
            "given again late": sum(story.asked > story.latest_end for story in history.stories),
            "served, then skipped and in doubt": sum(
                history.was_passed_over(story) and story.reported("in_doubt") < inf for story in history.stories
            ),
            "cancelled to free others": sum(story.when("released") < story.skipped < inf for story in history.stories),
        },
        "undelivered when the source's disk went": {
            "all": len(orphans),
            "promised": sum(not may_be_lost(history, story) for story in orphans),
            "arrived": sum(story.delivered < inf for story in orphans),
        },
        "accepted again": Counter(
            story.offer["class"] for story in history.stories if story.last_accepted > story.accepted
        ),
        "sent along a path 60 s old": Counter(
            story.offer["class"]
            for story in history.stories
            if deadline(history, story.source, story.destination, story.accepted) == story.accepted + DELIVERY_S
        ),
    }
    for name, tally in tallies.items():
        print(f"{name}:", ", ".join(f"{each} {n}" for each, n in tally.items()))
