"""A valley of real nodes on stand-ins, through a jam, a modem's reset and a kill, and the record of what it promised."""

import random
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from rig import Rig, free_port
from standins import Ether, MeshCore, RNode, Station, Sx1262

from embermesh import Node, Outgoing, Refused

KINDS = ["rnode-usb", "rnode-wifi", "meshcore", "sx1262"]
POST, RELAY, CORNER = 1, 7, 24


def plug_in(kind: str, ether: Ether, folder: Path) -> Station:
    port = folder / f"tty{len(ether.stations)}"
    if kind == "sx1262":
        return Sx1262(ether, folder)
    if kind == "meshcore":
        return MeshCore(ether, port, keeps_port=True)
    return RNode(ether, None, free_port()) if kind == "rnode-wifi" else RNode(ether, port)


def configure(rig: Rig, node: int, station: Station, preset: str, more: str = "") -> None:
    channel = f"region = 'AU915'\nfrequency = 920.5\npreset = '{preset}'\ntx_power_dbm = 20"
    settings = f"[radios.lora]\n{station.settings}\n{channel}\n{more}"
    (rig.home(node) / "node.toml").write_text(settings)
    rig.environment |= station.environment


def within_two_hops(one: int, other: int) -> bool:
    """A grid of five by five has the post in its middle, and each hears the eight around it."""
    cells = [divmod({POST: 12, 13: 0}.get(node, node - 1), 5) for node in (one, other)]
    return one != other and max(abs(a - b) for a, b in zip(*cells, strict=True)) <= 1


class Valley:
    def __init__(self, rig: Rig, ether: Ether, kinds: list[str], preset: str, seed: int = 1, more: str = "") -> None:
        self.rig, self.ether, self.chance, self.numbers = rig, ether, random.Random(seed), range(1, CORNER + 1)
        ether.hears, ether.loss = within_two_hops, 0.03
        ether.chance.seed(seed)
        rig.enrol("1,post,,\n" + "".join(f"{node},sensor,,\n" for node in self.numbers[1:]))
        self.stations = {node: plug_in(kinds[node % len(kinds)], ether, rig.folder) for node in self.numbers}
        for node, station in self.stations.items():
            configure(rig, node, station, preset, more)
        self.nodes: dict[int, Node] = {node: rig.restart(node) for node in self.numbers}
        self.positions: dict[tuple[int, str], str | None] = defaultdict(lambda: None)
        self.sent: dict[str, tuple[int, Outgoing, float]] = {}
        self.arrivals: list[tuple[int, Any, float]] = []
        self.outcomes: dict[str, list[str]] = defaultdict(list)
        self.refusals = 0

    def send(self, source: int, to: int, kind: Any, receipt: bool = True) -> None:
        message = Outgoing(to, self.chance.randbytes(16), kind, receipt=receipt)
        try:
            self.sent[self.nodes[source].send(message)] = source, message, time.monotonic()
        except Refused:
            self.refusals += 1

    def send_a_round(self) -> None:
        for sensor in self.numbers[1:]:
            self.send(sensor, POST, "reading")
        self.send(CORNER, POST, "alert")
        for device in RELAY, CORNER:
            self.send(POST, device, "task")

    def collect(self) -> None:
        for number in {message.to for _, message, _ in self.sent.values()}:
            assert isinstance(number, int)
            page = self.nodes[number].read_inbox(self.positions[number, "inbox"])
            self.arrivals += [(number, entry, time.monotonic()) for entry in page.items]
            self.positions[number, "inbox"] = page.next
        for number in {self.sent[name][0] for name in self.unreported()}:
            reports = self.nodes[number].read_reports(self.positions[number, "reports"])
            for report in reports.items:
                self.outcomes[report.id].append(report.outcome)
            self.positions[number, "reports"] = reports.next

    def unreported(self) -> list[str]:
        return [name for name, (_, message, _) in self.sent.items() if message.receipt and name not in self.outcomes]

    def is_settled(self) -> bool:
        return not self.unreported() and len(self.arrivals) >= len(self.sent)

    def run_until(self, holds: Any, patience_s: float = 600) -> None:
        deadline = time.monotonic() + patience_s
        while not holds():
            assert time.monotonic() < deadline, f"{len(self.arrivals)} of {len(self.sent)} came; {self.unreported()}"
            self.collect()
            time.sleep(0.5)

    def reset_a_modem_and_kill_a_relay(self) -> None:
        self.ether.call(self.stations[POST].reset)
        self.rig.kill(RELAY)
        self.nodes[RELAY] = self.rig.restart(RELAY)

    def check(self) -> None:
        assert Counter(entry.id for _, entry, _ in self.arrivals) == Counter(self.sent.keys())
        for node, entry, _ in self.arrivals:
            source, message, _ = self.sent[entry.id]
            assert (entry.source, node, entry.body) == (source, message.to, message.body)
        for device in RELAY, CORNER:
            issued = [name for name, (_, message, _) in self.sent.items() if message.to == device]
            assert [entry.id for node, entry, _ in self.arrivals if node == device] == issued
        assert all(outcomes == ["delivered"] for outcomes in self.outcomes.values()), self.outcomes
        frames = [frame for station in self.stations.values() for frame in station.sent]
        assert {(round(frame.channel.hz, -3), frame.power_dbm) for frame in frames} == {(920_500_000, 20)}
