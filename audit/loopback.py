"""Runs the fleet on this machine's loopback addresses, and breaks it under load."""

import fcntl
import os
import random
import shutil
import signal
import subprocess
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from .air import Air
from .faults import DISK_LOSSES, OUTAGES
from .fleet import MODEMS, NODES, POSTS, RELAYS, SENSORS, SMALL_STORES, Fleet, Kit, neighbours
from .load import Load
from .record import Recorder, now
from .secrecy import search_disks

ROUND_S = 75
DAY_S = 86_400
RESTARTS = DISK_LOSSES | {"kill", "upgrade"}
PORT = 22100
UPGRADE_EVERY_S = 5
# Runs a command under the boot id in the file $0, as if its machine had just come up.
AFTER_REBOOT = (
    "unshare",
    "--map-root-user",
    "--mount",
    "sh",
    "-c",
    'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"',
)


@dataclass(frozen=True)
class Step:
    at_s: float
    fault: str
    for_s: float = 0
    clock_step_s: int = 0


def plan(chance: random.Random) -> dict[int, list[Step]]:
    """One round of faults, dealt out among the nodes of each role."""
    # The long outage fills the small stores, and strands messages on the wiped sensor
    # for longer than the 30 s within which they must reach a second disk.
    posts = [
        [Step(4, "copy"), Step(6, "kill", 50), Step(66, "rollback", 2)],
        [Step(12, "pause", 10), Step(30, "kill", 1), Step(42, "replace", 5)],
    ]
    relays = [
        [Step(8, "kill", 3), Step(57, "kill", 1), Step(60, "kill", 1)],
        [Step(16, "pause", 12), Step(58, "pause", 4)],
        [Step(24, "kill", 12), Step(62, "wipe", 2)],
        [Step(10, "clock", 30, -3 * DAY_S), Step(59, "kill", 2)],
    ]
    sensors = [
        [Step(18, "reports_unread", 34), Step(52, "wipe", 2)],
        [Step(20, "copy"), Step(34, "rollback", 2)],
        [Step(10, "clock", 35, 3 * DAY_S), Step(58, "kill", 1)],
        [Step(26, "app_down", 15)],
        [Step(28, "pause", 12)],
        [Step(14, "kill", 12), Step(40, "kill", 0.2), Step(44, "kill", 0.2)],
    ]
    while True:
        steps: dict[int, list[Step]] = {}
        for nodes, lists in ((POSTS, posts), (RELAYS, relays), (SENSORS, sensors)):
            steps |= zip(chance.sample(nodes, len(nodes)), lists, strict=True)
        wiped = next(node for node in SENSORS if steps[node] is sensors[0])
        if _leaves_no_excuse(wiped, steps):
            return steps


def _leaves_no_excuse(wiped: int, steps: dict[int, list[Step]]) -> bool:
    """No neighbour of the wiped sensor loses its disk, and one with room stays up."""
    near = {node: steps[node] for node in neighbours(wiped)}
    loses = any(step.fault in DISK_LOSSES for each in near.values() for step in each)
    return not loses and any(node not in SMALL_STORES and near[node][0].fault not in OUTAGES for node in near)


class Machine:
    """One node's process and folder."""

    def __init__(
        self,
        node: int,
        binary: Path,
        fleet: Fleet,
        load: Load,
        recorder: Recorder,
        reboots: bool,
    ) -> None:
        self._reboots = reboots
        self._node = node
        self._binary = binary
        self._fleet = fleet
        self._application = load.applications[node]
        self._recorder = recorder
        self._data = fleet.home(node) / "data"
        self._old_data = fleet.folder / f"old-{node}"
        self._copied_at = 0.0
        self._process = self._start()

    def play(self, steps: list[Step], began: float) -> None:
        for step in steps:
            time.sleep(max(0, began + step.at_s - now()))
            start = now()
            self._suffer(step)
            # A node that is started first could answer before its fault has ended.
            end = now()
            if step.fault in RESTARTS:
                self._process = self._start()
                self._application.reads_reports.set()
            since = self._copied_at if step.fault == "rollback" else 0
            self._recorder.note("fault", self._node, what=step.fault, start=start, t=end, since=since)

    def upgrade(self, binary: Path, chance: random.Random) -> None:
        """The first start of the new release is killed at some point of its opening."""
        self._binary = binary
        self._fleet.configure(self._node)
        self.play([Step(0, "upgrade", 0.2)], now())
        self.play([Step(chance.uniform(0, 0.06), "kill", 0.2)], now())
        self._application.upgraded.set()

    def kill(self) -> None:
        if (code := self._process.poll()) is not None:
            self._recorder.note("exited", self._node, code=code)
        self._process.kill()
        self._process.wait()

    def _suffer(self, step: Step) -> None:
        match step.fault:
            case "pause":
                with self._stopped():
                    time.sleep(step.for_s)
            case "copy":
                self._copied_at = now()
                with self._stopped():
                    os.waitid(os.P_PID, self._process.pid, os.WSTOPPED)
                    shutil.copytree(self._data, self._old_data)
            case "clock":
                self._set_clock(step.clock_step_s)
                time.sleep(step.for_s)
                self._set_clock(0)
            case "app_down":
                self._application.awake.clear()
                time.sleep(step.for_s)
                self._application.awake.set()
            case "reports_unread":
                # Until the restart that follows.
                self._application.reads_reports.clear()
                time.sleep(step.for_s)
            case _:
                self.kill()
                self._change_disk(step.fault)
                time.sleep(step.for_s)

    @contextmanager
    def _stopped(self) -> Iterator[None]:
        with self._fleet.naps(self._node).open("a") as naps:
            fcntl.flock(naps, fcntl.LOCK_EX)
            self._process.send_signal(signal.SIGSTOP)
            yield
            self._process.send_signal(signal.SIGCONT)

    def _change_disk(self, fault: str) -> None:
        match fault:
            case "wipe":
                shutil.rmtree(self._data)
                self._data.mkdir()
                # Without this, the node would wait 15 s for a late disk, and so outlast its fault.
                (self._data / "lost").touch()
            case "rollback":
                shutil.rmtree(self._data)
                self._old_data.rename(self._data)
            case "replace":
                shutil.rmtree(self._fleet.home(self._node))
                self._fleet.replace(self._binary, self._node)

    def _set_clock(self, offset_s: int) -> None:
        (self._fleet.home(self._node) / "clock").write_text(str(offset_s))
        self._process.send_signal(signal.SIGUSR1)

    def _start(self) -> subprocess.Popen[bytes]:
        settings = self._fleet.home(self._node) / "node.toml"
        command: list[str | Path] = [self._binary, "node", "--settings", settings]
        if self._reboots:
            boot_id = self._fleet.folder / f"boot-{self._node}"
            boot_id.write_text(f"{uuid.uuid4()}\n")
            command = [*AFTER_REBOOT, boot_id, *command]
        with (self._fleet.folder.parent / f"node-{self._node}.log").open("ab") as log:
            # The fleet's folder may be on a tmpfs, which outlasts the reboots that are played here.
            return subprocess.Popen(
                command,
                stdout=log,
                stderr=log,
                env=os.environ | {"EMBERMESH_VOLATILE": "1"},
            )


def watch_sizes(fleet: Fleet, recorder: Recorder) -> None:
    """Notes each new peak of the small stores."""
    peaks = dict.fromkeys(SMALL_STORES, 0)
    while True:
        time.sleep(0.1)
        for node, peak in peaks.items():
            # A file that goes while it is being counted spoils the sample.
            with suppress(FileNotFoundError):
                files = list((fleet.home(node) / "data").iterdir())
                size = sum(file.stat().st_size for file in files)
                if size > peak and all(file.exists() for file in files):
                    peaks[node] = size
                    recorder.note("size", node, bytes=size)


def upgrade(
    machines: dict[int, Machine],
    binary: Path,
    recorder: Recorder,
    chance: random.Random,
    released: Path,
) -> None:
    """One node at a time, in any order, while others crash. Releases before 0.3.0 cannot talk to later ones."""
    version = subprocess.check_output([released, "--version"], text=True).split()[1]
    time.sleep(3 * UPGRADE_EVERY_S)
    order = chance.sample(NODES, len(NODES))
    for done, node in enumerate(order, 1):
        start = now()
        machines[node].upgrade(binary, chance)
        time.sleep(UPGRADE_EVERY_S)
        if done % 3 == 0:
            machines[order[done % len(order)]].play([Step(0, "kill", 0.2)], now())
            time.sleep(1)
        if version.startswith(("0.1.", "0.2.")):
            recorder.note("fault", 0, what="partition", side=order[:done], start=start)


def watch_naps(fleet: Fleet, recorder: Recorder) -> None:
    while True:
        time.sleep(10)
        for node in SENSORS if fleet.kit.sleeps else ():
            with suppress(FileNotFoundError):
                recorder.note("slept", node, total_s=sum(map(int, fleet.naps(node).read_text().split())))


@dataclass(frozen=True)
class Trial:
    seed: int
    rounds: int
    outage_s: float
    reboots: bool
    released: Path | None
    """The binary that enrols and starts the fleet, if that is to be upgraded first."""
    burnt_s: float
    kit: Kit


def run(binary: Path, out: Path, recorder: Recorder, trial: Trial) -> None:
    first = trial.released or binary
    # Addresses made from the process id let several audits share a machine.
    high, low = divmod(os.getpid() % 0xFE00 + 0x100, 0x100)
    addresses = [f"127.{high}.{low}.{node}:{PORT}" for node in NODES]
    fleet = Fleet.enrol(first, out / "fleet", addresses, trial.kit)
    recorder.note("kit", 0, **asdict(trial.kit))
    for node in NODES:
        fleet.configure(node, is_upgraded=not trial.released)
    if trial.kit.radio in MODEMS:
        Air(fleet, recorder, trial.seed)
    load = Load(fleet, recorder, trial.seed)
    machines = {node: Machine(node, first, fleet, load, recorder, trial.reboots) for node in NODES}
    try:
        for watch in watch_sizes, watch_naps, search_disks:
            load.spawn(0, watch, fleet, recorder)
        load.start(is_upgraded=not trial.released)
        chance = random.Random(trial.seed)
        if trial.released:
            upgrade(machines, binary, recorder, chance, trial.released)
        for _ in range(trial.rounds):
            began = now()
            with ThreadPoolExecutor(len(NODES)) as pool:
                plays = [pool.submit(machines[node].play, steps, began) for node, steps in plan(chance).items()]
            for play in plays:
                play.result()
            time.sleep(max(0, began + ROUND_S - now()))
        if trial.outage_s:
            # The other post stays in reach, of a mesh that fills with what cannot arrive.
            machines[chance.choice(POSTS)].play([Step(0, "kill", trial.outage_s)], now())
        if trial.burnt_s:
            machines[chance.choice(POSTS)].play([Step(0, "wipe", trial.burnt_s)], now())
        load.drain()
    finally:
        for machine in machines.values():
            machine.kill()
