"""The record, sorted by message."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from .client import Json
from .faults import Fault, Faults


@dataclass
class Story:
    """What became of one accepted message. Each time is infinite if it never came."""

    id: str
    offer: Json
    tried: float
    accepted: float
    events: list[Json] = field(default_factory=list)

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
        return self.accepted + self.offer["lifetime_s"]

    def when(self, event: str) -> float:
        times = (each["t"] for each in self.events if each["event"] == event)
        return next(times, math.inf)

    def reported(self, *outcomes: str) -> float:
        times = (each["t"] for each in self.events if each.get("outcome") in outcomes)
        return next(times, math.inf)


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
            offer, name = self.offers[event["key"]], event["id"]
            story = Story(name, offer, event["tried"], event["t"], by_id[name])
            self.by_id.setdefault(name, story)
        self.stories = list(self.by_id.values())
        self.task_chains: dict[tuple[int, int], list[Story]] = defaultdict(list)
        for story in self.stories:
            if story.is_task:
                self.task_chains[story.source, story.destination].append(story)
        self._listed_in_doubt = {
            name for each in self.of("settled") for name in each["had"] + each["lacks"]
        }

    def of(self, kind: str) -> list[Json]:
        return self._by_kind[kind]

    def was_in_doubt(self, story: Story) -> bool:
        return (
            story.id in self._listed_in_doubt or story.reported("in_doubt") < math.inf
        )

    def was_overtaken(self, story: Story) -> bool:
        """A later task of its issuer ran while it was in doubt, so it must never run."""
        return (
            story.is_task
            and self.was_in_doubt(story)
            and any(
                later.accepted > story.accepted
                and later.when("delivered") < story.when("skipped")
                for later in self.task_chains[story.source, story.destination]
            )
        )

    def source_forgot(self, story: Story) -> list[Fault]:
        """The losses of its source's disk that took this message with them."""
        losses = self.faults.losses(story.source, story.tried)
        return [each for each in losses if each.since <= story.accepted < each.end]

    def tell(self, story: Story) -> str:
        steps = [
            f"{each.get('outcome', each['event'])}"
            f"{' report' if 'outcome' in each else ''} {each['t'] - self.began:.1f}"
            for each in story.events
        ]
        return f"{story.id} (lifetime {story.offer['lifetime_s']} s): " + ", ".join(
            [f"accepted {story.accepted - self.began:.1f}", *steps]
        )
