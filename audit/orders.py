"""The checks on a post's orders."""

from math import inf

from .client import Json
from .history import DOUBT_MARGIN_S, Findings, History

HAS_IT = ("delivered", "done")
WAITS = ("held", "accepted", "handed_on")


def orders_are_true(history: History) -> Findings:
    """An order reaches each member once, a task waits for its file, and the post shows no false state."""
    orders = {each["key"]: each for each in history.of("order")}
    arrivals: dict[tuple[str, int], list[float]] = {}
    for event in history.of("delivered"):
        arrivals.setdefault((event["digest"], event["node"]), []).append(event["t"])
    for order in orders.values():
        file = orders[order.get("after", order["key"])]
        post_forgot = bool(history.faults.losses(order["node"], file["t"]))
        for event in history.of("order_refused") + history.of("order_forgotten"):
            if event["key"] == order["key"] and not post_forgot:
                yield "an order was refused or forgotten", event
        for member in order["members"]:
            times = arrivals.get((order["digest"], member), [])
            had, had_file = min(times, default=inf), min(arrivals.get((file["digest"], member), []), default=inf)
            shown = _about(history, "order_shown", order, member)
            example = order["key"], member, [(each["state"], each["as_id"]) for each in shown]
            if len(times) > 1:
                yield "an order came twice", example
            if had < had_file:
                yield "a task came before its file", example
            if any(
                each["t"] < had if each["state"] in HAS_IT else each["state"] == "expired" and times for each in shown
            ):
                yield "an order showed a false state", example
            if post_forgot:
                continue
            state = shown[-1]["state"] if shown else None
            ids = {each["as_id"] for each in shown}
            is_cancelled = any(each["id"] in ids for each in history.of("cancel")) or any(
                _about(history, "order_cancelled", each, member) for each in (order, file)
            )
            member_forgot = history.faults.losses(member, order["t"] - DOUBT_MARGIN_S)
            if not times and not is_cancelled:
                yield "an order is still on its way" if state in WAITS else "an order never came", example
            elif state not in (*HAS_IT, "expired") and not (
                state == "in_doubt" and is_cancelled and (member_forgot or not times)
            ):
                yield "an order showed no outcome", example


def _about(history: History, kind: str, order: Json, member: int) -> list[Json]:
    return [each for each in history.of(kind) if (each["key"], each["member"]) == (order["key"], member)]
