"""Finds how many sensors one post serves on a modem."""

from dataclasses import dataclass
from math import inf, pi, sqrt

from .playing import Player, side_by_side

QUIET_S = 300
RADIUS_M = 1000


@dataclass(frozen=True)
class Cell:
    preset: str
    ground: str
    sizes: tuple[int, ...]
    target: int | None = None
    duty_cycle: float = 1
    driver: str = "sx1262"
    # A cell can hold for half an hour, and fail later.
    sending_s: int = 3600

    def scenario(self, sensors: int) -> str:
        spacing_m = RADIUS_M * sqrt(pi / sensors)
        range_m = {"star": 0, "camp": 3 * RADIUS_M, "grid": max(0.6 * RADIUS_M, 1.5 * spacing_m)}[self.ground]
        spokes = '[[contacts]]\na = "sensor"\nb = "post"\nradio = "modem"\nloss = 0.05' if self.ground == "star" else ""
        return f"""duration_s = {self.sending_s + QUIET_S}
[radios.modem]
driver = "{self.driver}"
preset = "{self.preset}"
duty_cycle = {self.duty_cycle}
range_m = {range_m}
loss = 0.05
[areas]
ground = {{ centre = [0, 0], radius_m = {RADIUS_M} }}
[[nodes]]
role = "post"
at = [0, 0]
[[nodes]]
role = "sensor"
count = {sensors}
grid = "ground"
[[traffic]]
kind = "reading"
from = "sensor"
to = "post"
samples = "weather.jsonl"
lifetime_s = 86_400
every_s = 30
until_s = {self.sending_s}
{spokes}
"""


# The sizes lie around each cell's limit, except that a larger quick star or camp takes too long to simulate.
CELLS = [
    Cell("fsk-50", "star", (750, 900, 1100), target=900),
    Cell("fsk-50", "star", (150, 190, 230, 300), target=230, duty_cycle=0.01),
    Cell("fsk-50", "camp", (300, 400), target=600),
    Cell("fsk-50", "grid", (300, 400, 500), target=500),
    Cell("lora-sf7-125", "star", (100, 120, 150, 190), target=150),
    Cell("lora-sf7-125", "star", (100, 120, 150, 190), target=120, duty_cycle=0.1),
    Cell("lora-sf7-125", "star", (10, 12, 15, 20, 24), target=15, duty_cycle=0.01),
    Cell("lora-sf7-125", "camp", (120, 150, 190), target=150),
    Cell("lora-sf7-125", "grid", (40, 50, 65, 80, 100), target=80),
    Cell("lora-sf7-125", "grid", (30, 40, 50, 65, 80), duty_cycle=0.1),
    Cell("lora-sf9-500", "star", (120, 150, 190, 230)),
    Cell("lora-sf9-500", "star", (100, 120, 150, 190), driver="meshcore"),
    Cell("lora-sf9-500", "star", (15, 20, 24, 30, 40, 50), driver="rnode"),
    Cell("lora-sf9-500", "grid", (50, 65, 80, 100)),
]


def shortfall(player: Player, cell: Cell, sensors: int, seed: int) -> str:
    """What keeps a cell of that size from being served, if anything does."""
    with player.play(cell.scenario(sensors), seed) as record:
        waits = [(due_s, wait_s) for _, due_s, wait_s in record.messages()]
        prompt = [wait_s <= 30 for due_s, wait_s in waits if due_s >= cell.sending_s / 2]
        if sum(prompt) < 0.99 * len(prompt):
            return f"{sum(prompt) * 1000 // len(prompt) / 10}% in time"
        if any(wait_s == inf for _, wait_s in waits):
            return "some never arrived"
        return "; ".join(sorted(record.broken()))


def row(player: Player, cell: Cell) -> str:
    def on_two_seeds(size: int) -> str:
        found = side_by_side(lambda seed: shortfall(player, cell, size, seed), player.seeds[:2])
        return ", ".join(dict.fromkeys(filter(None, found)))

    served, beyond = 0, ""
    for size, why in zip(cell.sizes, side_by_side(on_two_seeds, cell.sizes)):
        if why:
            beyond = f"{size}: {why}"
            break
        served = size
    figure = f"{served:,}" if served else f"under {cell.sizes[0]}"
    figure = f"**{figure}**" if beyond and served < (cell.target or 0) else figure
    figure += "" if beyond else " or more"
    duty = f"{cell.duty_cycle:.0%}" if cell.duty_cycle < 1 else "none"
    return f"| `{cell.preset}` | `{cell.driver}` | {cell.ground} | {duty} | {figure} | {cell.target or ''} | {beyond} |"


def capacity(player: Player) -> str:
    head = "| preset | driver | ground | duty cycle | sensors | target | the next size |\n" + "| --- " * 7 + "|"
    return "\n".join([head, *side_by_side(lambda cell: row(player, cell), CELLS)])
