"""Where docs/guarantees.md lets a retry become a second message. The verdict counts each case."""

from math import inf

from .fleet import cap_bytes
from .history import History, Story

KEPT_AT_LEAST_S = 60
PUSHED_OUT = "key pushed out by newer ones"


def excuse_for_new_id(history: History, retry: Story) -> str | None:
    first = retry.earlier_try
    assert first
    if any(loss.start <= retry.accepted for loss in history.source_forgot(first)):
        return "key lost with its disk"
    if retry.accepted - first.tried < KEPT_AT_LEAST_S:
        return None
    newer_keys = sum(
        story.source == first.source and first.tried < story.accepted < retry.accepted
        for story in history.stories
        if story is not first
    )
    if newer_keys >= max(64, cap_bytes(first.source) // 1280):
        return PUSHED_OUT
    return None


def has_two_fates(story: Story) -> bool:
    """Its body was handed over under another id, and this one was too, or was written off."""
    return any(each["id"] != story.id for each in story.arrivals) and (
        _ended(story) < inf
    )


def excuse_for_two_fates(history: History, story: Story) -> str | None:
    other = next(each for each in story.arrivals if each["id"] != story.id)
    first, second = sorted((other["t"], _ended(story)))
    if history.destination_forgot(story.destination, first, second):
        is_known = _is_in_position(history, story, second)
        return None if is_known else "both ends lost their disks"
    # The id of a try that got no answer is not known.
    if (twin := history.by_id.get(other["id"])) is None:
        return None
    retry = max(story, twin, key=lambda each: each.accepted)
    if excuse_for_new_id(history, retry) == PUSHED_OUT:
        return PUSHED_OUT
    if story.offer["class"] == "reading":
        return "a small reading whose first try was answered"
    return None


def _is_in_position(history: History, story: Story, needed: float) -> bool:
    """It was the last task or alert that the application had at each loss, and no clock was wrong."""
    ran, device = story.arrivals[0]["t"], story.destination
    kind = story.offer["class"]
    if kind not in ("task", "alert"):
        return False
    losses = history.faults.losses(device, ran, needed)
    if not losses or any(
        each.what == "clock" for each in history.faults.on(device, story.tried, needed)
    ):
        return False
    return not any(
        ran < other.when("delivered") < losses[-1].end
        for other in history.stories
        if other.offer["class"] == kind and other.destination == device
    )


def _ended(story: Story) -> float:
    return min(
        story.when("delivered"), story.when("skipped"), story.reported("expired")
    )
