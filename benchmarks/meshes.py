"""The waits in whole meshes, each beside its target."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from math import inf
from statistics import median

from .playing import Player, Record, shipped, side_by_side

ORDER_AT_S, HEAL_AT_S = 600, 30


@dataclass(frozen=True)
class Figure:
    """Less is better."""

    name: str
    of: Callable[[Record], float]
    target: float | None = None


@dataclass(frozen=True)
class Mesh:
    name: str
    scenario: str
    figures: Sequence[Figure]


def wait_s(record: Record, kind: str, quantile: str) -> float:
    found = record.summary["kinds"][kind]["real"][quantile]
    return inf if found["at_least"] else float(found["seconds"])


def wait(kind: str, quantile: str, target: float | None = None) -> Figure:
    name = f"{kind}s' {'median' if quantile == 'p50' else quantile} wait, s"
    return Figure(name, lambda it: wait_s(it, kind, quantile), target)


def over_floor(kind: str, statistic: str, target: float | None = None) -> Figure:
    name = f"{kind}s over the floor: {statistic}, s"
    return Figure(name, lambda it: it.summary["kinds"][kind]["over_floor_s"][statistic], target)


def missed(kind: str, target: float | None = None) -> Figure:
    name = f"{kind}s that could have arrived, and did not"
    return Figure(name, lambda it: it.summary["kinds"][kind]["missed"], target)


def last_member(target: float | None) -> Figure:
    def longest_s(record: Record) -> float:
        return max(waited_s for row, _, waited_s in record.messages() if row.get("group"))

    return Figure("the last member has it after, s", longest_s, target)


def fresh_tasks(record: Record) -> float:
    """The first tasks are issued as the partition heals, and must wait for a route."""
    tasks = [(due_s, waited_s) for row, due_s, waited_s in record.messages() if row["kind"] == "task"]
    waits = sorted(waited_s for due_s, waited_s in tasks if due_s >= HEAL_AT_S + 5)
    return waits[len(waits) * 99 // 100]


def awake_percents(record: Record) -> list[float]:
    asleep_s: dict[str, float] = defaultdict(float)
    for row in record.rows("air.csv"):
        asleep_s[row["node"]] += float(row["asleep_s"])
    sensors = (row["node"] for row in record.rows("nodes.csv") if row["role"] == "sensor")
    return [100 * (1 - asleep_s[sensor] / record.summary["duration_s"]) for sensor in sensors]


def bytes_on_air(target: float | None) -> Figure:
    name = "bytes on air for each byte and hop"
    return Figure(name, lambda it: it.summary["air"]["per_delivered_byte_and_link"], target)


def with_order(scenario: str, kind: str, size: int) -> str:
    return f"""{scenario}
[[traffic]]
kind = "{kind}"
from = "post"
to = "sensor"
pairs = "all"
group = true
bytes = {size}
lifetime_s = 86_400
at_s = {ORDER_AT_S}
"""


LATE = Figure("messages and reports that miss the 30 s", Record.late, 0)
DRAIN = Figure("the backlog is in after, s", lambda it: it.summary["backlog_drain_s"])
FRESH_TASKS = Figure("p99 wait of tasks from 5 s after the heal, s", fresh_tasks, 1)
BUSIEST = Figure("the busiest radio, %", lambda it: 100 * it.summary["air"]["busiest_radio"], 90)
LAST_FILE = Figure("the last file is in after, s", lambda it: wait_s(it, "bulk", "max"))
MEDIAN_AWAKE = Figure("the median sensor is awake, %", lambda it: median(awake_percents(it)), 10)
MOST_AWAKE = Figure("the busiest sensor is awake, %", lambda it: max(awake_percents(it)), 35)

SECTOR = shipped("sector")
NO_MASTS = SECTOR[: SECTOR.index('[[nodes]]\nname = "masts"')] + SECTOR[SECTOR.index("[[traffic]]") :]
VALLEYS = [
    Mesh(
        "`lora-valley`",
        shipped("lora-valley"),
        [wait("reading", "p50"), wait("reading", "p99", 8), wait("task", "p99", 10), LATE],
    ),
    Mesh("`sector`", SECTOR, [wait("reading", "p99", 1), wait("task", "p99", 2), LATE]),
    Mesh(
        "`sector`, waking every 10 s",
        f"wake_every_s = 10\n{SECTOR}",
        [wait("reading", "p99", 20), wait("task", "p99", 20), MEDIAN_AWAKE, MOST_AWAKE, LATE],
    ),
    Mesh("`sector`, with no masts", NO_MASTS, [wait("reading", "p99"), wait("task", "p99"), LATE]),
    Mesh("`sector`, with one task of 120 bytes for all", with_order(SECTOR, "task", 120), [last_member(None)]),
    Mesh(
        "`sector`, with one file of 500 kB for all",
        with_order(SECTOR, "bulk", 500_000),
        [last_member(1000), wait("reading", "p99"), wait("task", "p99")],
    ),
]
PATROLS = [
    Mesh(
        "`patrols`, at 1 Mbit/s",
        shipped("patrols"),
        [over_floor("reading", "p99", 300), over_floor("task", "p99", 60), missed("reading", 0), bytes_on_air(6), LATE],
    ),
    Mesh(
        "`modem-patrols`, at 50 kbit/s",
        shipped("modem-patrols"),
        [
            wait("reading", "p50"),
            over_floor("reading", "p99", 400),
            over_floor("task", "p99", 100),
            missed("reading", 0),
            missed("task"),
            LATE,
        ],
    ),
]
FAILURES = [
    Mesh(
        "`heal-storm`",
        shipped("heal-storm"),
        [DRAIN, missed("reading", 0), over_floor("task", "p99"), FRESH_TASKS, bytes_on_air(1.35), BUSIEST, LATE],
    ),
    Mesh("`copy-pressure`", shipped("copy-pressure"), [missed("reading", 0), bytes_on_air(None), LATE]),
    Mesh("`flapping`", shipped("flapping"), [LAST_FILE, over_floor("task", "p99", 2), LATE]),
]
FLEETS = [
    Mesh(
        "`reference`",
        shipped("reference"),
        [wait("reading", "p50"), *(wait(kind, "p99", 30) for kind in ("reading", "alert", "task")), LATE],
    ),
    Mesh(
        "`modem-fleet`",
        shipped("modem-fleet"),
        [
            over_floor("reading", "mean", 120),
            over_floor("reading", "p99", 800),
            over_floor("task", "mean", 150),
            over_floor("task", "p99", 1000),
            missed("reading", 0),
            missed("task", 40),
            LATE,
        ],
    ),
]


def rounded(value: float) -> str:
    if value == inf:
        return "not by the end"
    return f"{value:,.0f}" if value >= 10 or value == int(value) else f"{value:.2f}" if value < 2 else f"{value:.1f}"


def rows(mesh: Mesh, runs: Sequence[tuple[list[float], set[str]]]) -> list[str]:
    cells = []
    for figure, values in zip(mesh.figures, zip(*(values for values, _ in runs))):
        target = figure.target
        shown = (median(values), max(values)) if len(runs) > 1 else values
        marked = (f"**{rounded(it)}**" if target is not None and it > target else rounded(it) for it in shown)
        cells.append([figure.name, *marked, "" if target is None else f"{target:,}"])
    for how in sorted(set.union(*(broken for _, broken in runs))):
        count = f"**{sum(how in broken for _, broken in runs)}**"
        cells.append([f"runs that break a promise: {how}", *([""] if len(runs) > 1 else []), count, "0"])
    return [f"| {' | '.join([name, *rest])} |" for name, rest in zip([mesh.name] + [""] * len(cells), cells)]


def measure(player: Player, mesh: Mesh, seed: int, *how: object) -> tuple[list[float], set[str]]:
    with player.play(mesh.scenario, seed, *how) as record:
        return [figure.of(record) for figure in mesh.figures], record.broken()


def table(blocks: Sequence[list[str]], runs: int) -> str:
    columns = ["scenario", "figure", *(["median", "worst"] if runs > 1 else ["measured"]), "target"]
    head = [f"| {' | '.join(columns)} |", "| --- " * len(columns) + "|"]
    return "\n".join(head + [row for block in blocks for row in block])


def simulated(player: Player, meshes: Sequence[Mesh]) -> str:
    def block(mesh: Mesh) -> list[str]:
        return rows(mesh, side_by_side(lambda seed: measure(player, mesh, seed), player.seeds))

    return table(side_by_side(block, meshes), len(player.seeds))


def alone(player: Player, meshes: Sequence[Mesh], *how: object) -> str:
    """Plays each once, with the whole machine."""
    return table([rows(mesh, [measure(player, mesh, player.seeds[0], *how)]) for mesh in meshes], runs=1)
