"""The record, sorted by message."""

import math
from collections import defaultdict
from dataclasses import dataclass
from itertools import dropwhile

from .client import Json
from .faults import Fault, Faults

# For a reply to reach a busy client.
SLACK_S = 2

# A destination cannot tell exactly when it lost its disk.
DOUBT_MARGIN_S = 10
# For an application to settle a task in doubt.
DOUBT_S = 60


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
        return self.offer["to"]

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

    def when(self, event: str) -> float:
        times = (each["t"] for each in self.events if each["event"] == event)
        return next(times, math.inf)

    def reported(self, *outcomes: str) -> float:
        times = (each["t"] for each in self.events if each.get("outcome") in outcomes)
        return next(times, math.inf)

    def after_final_report(self) -> list[Json]:
        finals = ("delivered", "expired")
        return list(
            dropwhile(lambda each: each.get("outcome") not in finals, self.events)
        )[1:]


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
        self.faults = Faults(
            [Fault.of(event) for event in self.of("fault")], (self.began, self.ended)
        )
        self.offers = {event["key"]: event for event in self.of("offered")}
        self.by_id: dict[str, Story] = {}
        for event in self.of("accepted"):
            name, at = event["id"], event["t"]
            story = Story(
                name, self.offers[event["key"]], event["tried"], at, by_id[name], at
            )
            self.by_id.setdefault(name, story).last_accepted = at
        self.stories = list(self.by_id.values())
        self.task_chains: dict[tuple[int, int], list[Story]] = defaultdict(list)
        for story in self.stories:
            if story.is_task:
                self.task_chains[story.source, story.destination].append(story)
        self._settled = {
            name: each["t"]
            for each in self.of("settled")
            for name in each["had"] + each["lacks"]
        }

    def of(self, kind: str) -> list[Json]:
        return self._by_kind[kind]

    def settled(self, story: Story) -> float:
        """When the application last said whether it had this."""
        return self._settled.get(story.id, math.inf)

    def superseded(self, story: Story) -> float:
        """When a task first ran that was issued after this one went with its issuer's disk."""
        return min(
            (
                later.when("delivered")
                for loss in self.source_forgot(story)
                for later in self.task_chains.get((story.source, story.destination), ())
                if story.is_task and later.accepted > loss.end
            ),
            default=math.inf,
        )

    def given_up(self, story: Story) -> bool:
        """A task that a lost disk may have run is skipped after a minute, or if its issuer lost it too."""
        wait_s = 0 if self.source_forgot(story) else DOUBT_S - SLACK_S
        since = story.tried - DOUBT_MARGIN_S
        return story.is_task and any(
            loss.end + wait_s <= story.skipped < math.inf
            for loss in self.faults.losses(story.destination, since, story.skipped)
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
            f"{each.get('outcome', each['event'])}"
            f"{' report' if 'outcome' in each else ''} {each['t'] - self.began:.1f}"
            for each in story.events
        ]
        return f"{story.id} (lifetime {story.offer['lifetime_s']} s): " + ", ".join(
            [f"accepted {story.accepted - self.began:.1f}", *steps]
        )
