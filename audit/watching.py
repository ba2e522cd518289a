"""The checks on what watchers saw."""

from collections import Counter, defaultdict
from math import inf

from .client import Json
from .history import SLACK_S, Findings, History

LODGED_S = 20
FINAL = ("delivered", "expired", "finished")

Item = tuple[str, str]


def watchers_see_all(history: History) -> Findings:
    """A watcher sees each item that the owner does, once, or is told how many it missed."""
    views: dict[tuple[int, str], list[Json]] = defaultdict(list)
    for view in history.of("watched"):
        views[view["node"], view["log"]].append(view)
    for (node, log), own in views.items():
        lost_s = min((each.start for each in history.faults.losses(node, 0)), default=inf)
        if any(view["lost_track"] and view["t"] < lost_s for view in own):
            yield "lost track, with no disk lost", (node, log)
        seen = Counter(tuple(item) for view in own for item in view["items"])
        for (name, kind), times in seen.items():
            if times > 1 and kind == "message" and lost_s == inf:
                yield "watched twice", name
        unseen = [
            item
            for item, at in _owned(history, node, log)
            if not _is_among(item, seen)
            if own[0]["t"] < at < own[-1]["asked"] - SLACK_S
            if not _went_with_a_disk(history, node, at, own)
        ]
        if len(unseen) > sum(view["missed"] for view in own):
            yield "missed in silence", (node, log, len(unseen), unseen[:3])


def _owned(history: History, node: int, log: str) -> list[tuple[Item, float]]:
    kinds = {"report": ""} if log == "reports" else {"delivered": "message", "skipped": "skipped"}
    return [
        ((event["id"], kind or event["outcome"]), event["t"])
        for name, kind in kinds.items()
        for event in history.of(name)
        if event["node"] == node
    ]


def _is_among(item: Item, seen: Counter[tuple[str, ...]]) -> bool:
    """An entry can turn into `skipped` between one look and another."""
    name, kind = item
    kinds = ("message", "skipped") if kind in ("message", "skipped") else (kind,)
    return any((name, each) in seen for each in kinds)


def _went_with_a_disk(history: History, node: int, at: float, views: list[Json]) -> bool:
    next_look = next(view["t"] for view in views if view["asked"] > at)
    return bool(history.faults.losses(node, at - SLACK_S, next_look))


def reports_outlive_disks(history: History) -> Findings:
    """A final report that a watcher saw reaches the owner, even if the disk is lost first."""
    read = {(each["id"], each["outcome"]) for each in history.of("report")}
    for view in history.of("watched"):
        node, seen = view["node"], view["t"]
        if view["log"] != "reports" or seen > history.ended - SLACK_S:
            continue
        for name, outcome in view["items"]:
            if (
                outcome in FINAL
                and (name, outcome) not in read
                and not any(
                    history.faults.may_have_burnt(loss, (seen, seen), LODGED_S + SLACK_S)
                    for loss in history.faults.losses(node, seen - SLACK_S)
                )
            ):
                yield "an unread report was lost", (name, outcome, seen - history.began)
