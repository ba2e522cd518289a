"""Searches every node's disk for the bodies that were sent, as someone who took it would."""

import time
from contextlib import suppress
from math import inf

from .bodies import MARK, SAMPLE_BYTES
from .fleet import NODES, POSTS, Fleet
from .history import SLACK_S, Findings, History, Story
from .record import Recorder

SEARCH_EVERY_S = 5


def search_disks(fleet: Fleet, recorder: Recorder) -> None:
    found: set[tuple[int, str]] = set()
    recorder.note("searching", 0)
    while True:
        time.sleep(SEARCH_EVERY_S)
        samples = {event.get("sample") for event in list(recorder.events)}
        for node in NODES:
            with suppress(FileNotFoundError):
                for file in (fleet.home(node) / "data").iterdir():
                    for rest in file.read_bytes().split(MARK)[1:]:
                        sample = (MARK + rest[: SAMPLE_BYTES - len(MARK)]).hex()
                        if sample in samples and (node, sample) not in found:
                            found.add((node, sample))
                            recorder.note("legible", node, sample=sample)


def relays_read_nothing(history: History) -> Findings:
    """No reading, task or file can be read from the disk of a node that it is not from or for."""
    stories: dict[str, list[Story]] = {}
    for story in history.by_id.values():
        stories.setdefault(story.offer.get("sample", ""), []).append(story)
    has_seen_an_alert = False
    for event in history.of("legible"):
        parts = stories.get(event["sample"], [])
        if not parts or any(event["node"] in (part.source, *part.receivers) for part in parts):
            continue
        if parts[0].offer["class"] == "alert":
            has_seen_an_alert = True
        elif not any(_may_be_plain(history, part) for part in parts):
            yield "legible on a relay's disk", parts[0]
    # Alerts are not encrypted, so a search that finds none proves nothing.
    if history.of("searching") and not has_seen_an_alert:
        yield "the search of the disks is blind", None


def _may_be_plain(history: History, story: Story) -> bool:
    if story.receivers == POSTS:
        return False
    ends = story.source, story.destination
    if not set(ends) & set(POSTS):
        # Releases up to 0.6.0 did not encrypt between devices.
        upgraded = (each.end for each in history.faults.all if each.what == "upgrade" and each.node == story.source)
        return story.tried < max(upgraded, default=-inf)
    upgrades = [each.end for each in history.faults.all if each.what == "upgrade" and each.node in ends]
    if not upgrades:
        return False
    # A source learns its destination's release from a receipt, and forgets it with its disk.
    since = max(upgrades + [each.end for each in history.faults.losses(story.source, 0, story.last_accepted)])
    receipts = (
        other.reported("delivered")
        for other in history.stories
        if since < other.tried and (other.source, other.destination) == ends
    )
    return story.tried < since or story.tried < min(receipts, default=inf) + SLACK_S
