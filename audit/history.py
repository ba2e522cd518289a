"""The record, sorted by message."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import dropwhile

from .client import ANY_POST, BEST_POST, Json
from .faults import OUTAGES, Fault, Faults
from .fleet import NODES, POSTS, SENSORS, WAKE_EVERY_S

# For a reply to reach a busy client.
SLACK_S = 2

# A destination cannot tell exactly when it lost its disk.
DOUBT_MARGIN_S = 10
# A device names a task that has held up others for this long.
NAMING_S = 10
# For an application to settle a task that has been named, before it is cancelled.
PATIENCE_S = 15
# For a device to ask an issuer, along a path.
WORD_S = 30
# A reply that a crash cut off is given again only so soon after the start.
REOPENING_S = 10


@dataclass(eq=False)
class Story:
    """What became of one accepted id. Each time is infinite if it never came."""

    id: str
    offer: Json
    tried: float
    accepted: float
    events: list[Json]
    last_accepted: float
    """A retry after a restart may count its lifetime afresh."""

    @property
    def source(self) -> int:
        return self.offer["node"]

    @property
    def destination(self) -> int:
        to = self.offer["to"]
        return int(self.id.split("-")[1]) if to == BEST_POST else to

    @property
    def receivers(self) -> tuple[int, ...]:
        return POSTS if self.offer["to"] == ANY_POST else (self.destination,)

    @property
    def is_task(self) -> bool:
        return self.offer["class"] == "task"

    @property
    def earliest_end(self) -> float:
        return min(self.tried + self.offer["lifetime_s"], self.when("cancel"))

    @property
    def latest_end(self) -> float:
        return self.last_accepted + self.offer["lifetime_s"]

    @property
    def delivered(self) -> float:
        return self.when("delivered")

    @property
    def skipped(self) -> float:
        return self.when("skipped")

    @property
    def closed(self) -> float:
        return min(self.delivered, self.skipped)

    @property
    def asked(self) -> float:
        """When the read began that delivered it, or zero."""
        return max((each.get("asked", 0) for each in self.events), default=0)

    def when(self, event: str) -> float:
        times = (each["t"] for each in self.events if each["event"] == event)
        return next(times, math.inf)

    def reported(self, *outcomes: str) -> float:
        times = (each["t"] for each in self.events if each.get("outcome") in outcomes)
        return next(times, math.inf)

    def after_final_report(self) -> list[Json]:
        finals = ("delivered", "expired")
        return list(dropwhile(lambda each: each.get("outcome") not in finals, self.events))[1:]


Findings = Iterator[tuple[str, Story | object]]
"""What went wrong, and an example."""


class History:
    def __init__(self, events: list[Json]) -> None:
        self._by_kind: dict[str, list[Json]] = defaultdict(list)
        by_id: dict[str, list[Json]] = defaultdict(list)
        for event in events:
            self._by_kind[event["event"]].append(event)
            if "id" in event and event["event"] != "accepted":
                by_id[event["id"]].append(event)
        self.began: float = self.of("offered")[0]["t"]
        self.ended: float = events[-1]["t"]
        self.faults = Faults([Fault.of(event) for event in self.of("fault")], (self.began, self.ended))
        self.offers = {event["key"]: event for event in self.of("offered")}
        self.by_id: dict[str, Story] = {}
        for event in self.of("accepted"):
            name, at = event["id"], event["t"]
            story = Story(name, self.offers[event["key"]], event["tried"], at, by_id[name], at)
            story = self.by_id.setdefault(name, story)
            if event.get("repeat") is False and self.faults.on(story.source, story.tried, at):
                story.last_accepted = at
        self.stories = [story for story in self.by_id.values() if story.offer["to"] != ANY_POST]
        """Those that have one destination."""
        self.for_any_post = [story for story in self.by_id.values() if story.offer["to"] == ANY_POST]
        self.task_chains: dict[tuple[int, int], list[Story]] = defaultdict(list)
        for story in self.stories:
            if story.is_task:
                self.task_chains[story.source, story.destination].append(story)
        self._settled = {name: each["t"] for each in self.of("settled") for name in each["had"] + each["lacks"]}
        self._naps = {
            node: [(each["t"], each["until"]) for each in self.of("nap") if each["node"] == node] for node in NODES
        }

    def of(self, kind: str) -> list[Json]:
        return self._by_kind[kind]

    def sleep_s(self, node: int) -> float:
        """For how long the node may be asleep at a time."""
        return WAKE_EVERY_S if node in SENSORS and any(kit["sleeps"] for kit in self.of("kit")) else 0

    def settled(self, story: Story) -> float:
        """When the application said whether it had this, by its id or by a record."""
        losses = self.faults.losses(story.destination, story.tried - DOUBT_MARGIN_S)
        records = (
            each["t"]
            for each in self.of("recorded")
            if each["node"] == story.destination and losses and losses[0].start < each["t"]
        )
        return self._settled.get(story.id, next(records, math.inf))

    def awake(self, node: int, at: float) -> float:
        """The first time from `at` at which a slow application has had the time to read."""
        naps = self._naps[node]
        return max([at] + [end + SLACK_S for start, end in naps if start <= at <= end + SLACK_S])

    def acknowledged(self, story: Story) -> float:
        return self.awake(story.destination, story.delivered + SLACK_S) - SLACK_S

    def freed(self, story: Story) -> float:
        """When the last was cancelled of the named tasks that this one may wait for."""
        return max(
            (
                each["t"]
                for each in self.of("released")
                if (other := self.by_id.get(each["id"]))
                and other.accepted <= story.accepted
                and (other.source, other.destination) == (story.source, story.destination)
                and each["t"] == other.when("released")
            ),
            default=0,
        )

    def losses_around(self, story: Story) -> list[Fault]:
        """The losses of a disk, at either end, that can leave a task's turn unclear."""
        since = story.tried - DOUBT_MARGIN_S
        ends = story.source, story.destination
        return [each for node in ends for each in self.faults.losses(node, since)]

    def cut_replies(self, story: Story) -> list[Fault]:
        """The outages of its destination that may have taken a page with this in it."""
        faults = self.faults.on(story.destination, story.tried, story.latest_end + SLACK_S)
        return [
            each
            for each in faults
            if each.what in OUTAGES and (story.tried <= each.start + SLACK_S or each.what == "pause")
        ]

    def was_given_again(self, story: Story) -> bool:
        """It came late, as the end of a reply that a crash may have cut off. No task may."""
        return not story.is_task and any(
            story.asked < each.end + REOPENING_S and each.what != "pause" for each in self.cut_replies(story)
        )

    def was_passed_over(self, story: Story) -> bool:
        """It was or may have been served in time, and was acknowledged only as `skipped`."""
        if any(each["event"] == "again" and each["kind"] == "skipped" for each in story.events):
            return True
        return story.earliest_end - SLACK_S < story.skipped < story.delivered and (
            story.when("glimpsed") < story.skipped or bool(self.cut_replies(story))
        )

    def superseded(self, story: Story) -> float:
        """This went with its issuer's disk. When a task from after that first ran."""
        return min(
            (
                later.delivered
                for loss in self.source_forgot(story)
                for later in self.task_chains.get((story.source, story.destination), ())
                if story.is_task and later.accepted > loss.end
            ),
            default=math.inf,
        )

    def was_cleared(self, story: Story, by: float) -> bool:
        """A task that the application has settled needs only the word of a sound issuer."""
        settled = self.settled(story)
        return not self.faults.losses(story.source, story.tried, by) and any(
            max(start, settled) + WORD_S < min(end, by)
            for start, end in self.faults.connected(story.source, story.destination)
        )

    def source_forgot(self, story: Story) -> list[Fault]:
        """The losses of its source's disk that took this message with them."""
        losses = self.faults.losses(story.source, story.tried)
        return [each for each in losses if each.since <= story.accepted < each.end]

    def destination_forgot(self, node: int, written: float, needed: float) -> bool:
        """A loss of its disk took what it wrote at the one time, before the other."""
        losses = self.faults.losses(node, written, needed)
        return any(each.since <= written + SLACK_S for each in losses)

    def tell(self, story: Story) -> str:
        steps = [
            f"{each.get('outcome', each['event'])}{' report' if 'outcome' in each else ''} {each['t'] - self.began:.1f}"
            for each in story.events
        ]
        return f"{story.id} (lifetime {story.offer['lifetime_s']} s): " + ", ".join(
            [f"accepted {story.accepted - self.began:.1f}", *steps]
        )
