"""What the faults did to the mesh: who was up, who could reach whom, which disks went."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cache
from itertools import pairwise

from .client import Json
from .fleet import LINKS, NODES, SMALL_STORES, neighbours

DISK_LOSSES = {"wipe", "rollback", "replace"}
OUTAGES = DISK_LOSSES | {"kill", "power_loss", "pause", "copy", "upgrade"}
# These leave a node forwarding, but unable to hand anything to its application.
DEAFNESSES = {"app_down", "disk_full"}

# A minute's silence, before a keeper looks for another partner.
SILENCE_S = 60
REPAIR_S = 90

Span = tuple[float, float]


@dataclass(frozen=True)
class Fault:
    what: str
    node: int
    start: float
    end: float
    since: float = 0
    """A lost disk takes with it what was written after this."""
    side: frozenset[int] = frozenset()
    """The nodes on one side of a partition."""

    @classmethod
    def of(cls, event: Json) -> "Fault":
        span = event["start"], event["t"]
        side = frozenset(event.get("side", ()))
        return cls(event["what"], event["node"], *span, event.get("since", 0), side)


class Faults:
    def __init__(self, faults: list[Fault], run: Span) -> None:
        self.all = faults
        changes = {time for each in faults for time in (each.start, each.end)}
        times = sorted({*run} | {time for time in changes if run[0] < time < run[1]})
        self._eras = [
            ((start, end), [each for each in faults if each.start <= start < each.end])
            for start, end in pairwise(times)
        ]
        self.connected = cache(self._connected)
        self.linked = cache(self._linked)

    def losses(self, node: int, start: float, end: float = math.inf) -> list[Fault]:
        """The losses of this node's disk that overlap the time given."""
        return [each for each in self.on(node, start, end) if each.what in DISK_LOSSES]

    def on(self, node: int, start: float, end: float) -> list[Fault]:
        return [each for each in self.all if each.node == node and each.start <= end and start <= each.end]

    def may_have_burnt(self, loss: Fault, written: Span, takes_s: float) -> bool:
        """The disk went before a second copy was due, or along with a neighbour's."""
        near = neighbours(loss.node)
        repairs = [
            other.end + SILENCE_S for neighbour in near for other in self.losses(neighbour, written[0], loss.end)
        ]
        due = self._second_copy_due(loss.node, max([written[1], *repairs]), takes_s)
        return due > loss.start or any(self.losses(neighbour, loss.start, loss.end + REPAIR_S) for neighbour in near)

    def _second_copy_due(self, node: int, written: float, takes_s: float) -> float:
        """When a neighbour with room has first been in reach for long enough."""
        roomy = [each for each in neighbours(node) if each not in SMALL_STORES]
        chances = [
            max(start, written) + takes_s
            for neighbour in roomy
            for start, end in self.linked(node, neighbour)
            if max(start, written) + takes_s <= end
        ]
        return min(chances, default=math.inf)

    def _connected(self, source: int, destination: int) -> list[Span]:
        return _join(
            span
            for span, active in self._eras
            if destination in _island(source, _links(active)) and not _suffers(destination, DEAFNESSES, active)
        )

    def _linked(self, node: int, neighbour: int) -> list[Span]:
        link = min(node, neighbour), max(node, neighbour)
        return _join(
            span
            for span, active in self._eras
            if link in _links(active) and not _suffers(neighbour, {"disk_full"}, active)
        )


def _suffers(node: int, kinds: set[str], active: list[Fault]) -> bool:
    return any(each.node == node and each.what in kinds for each in active)


def _links(active: list[Fault]) -> list[tuple[int, int]]:
    up = {node for node in NODES if not _suffers(node, OUTAGES, active)}
    return [(a, b) for a, b in LINKS if {a, b} <= up and all((a in each.side) == (b in each.side) for each in active)]


def _island(node: int, links: list[tuple[int, int]]) -> set[int]:
    island = {node}
    for _ in NODES:
        island |= {end for link in links if island & {*link} for end in link}
    return island


def _join(spans: Iterable[Span]) -> list[Span]:
    joined: list[Span] = []
    for start, end in spans:
        if joined and joined[-1][1] == start:
            start = joined.pop()[0]
        joined.append((start, end))
    return joined
