"""The air between the stand-ins. Everything runs on one event loop, in a thread of its own."""

import asyncio
import math
import random
import sys
import threading
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any

QUIET_DBM = -112.0
JAM_DBM = -60.0
now = time.monotonic


@dataclass(frozen=True)
class Channel:
    """LoRa has a spreading factor. FSK has 0 for that, and its bit rate for a width."""

    hz: int
    width: int
    factor: int
    coding: int = 5

    @property
    def symbol_s(self) -> float:
        return float(2**self.factor / self.width)

    def lora_s(self, preamble: int, size: int) -> float:
        """Semtech's formula for the SX126x, with a header and a CRC."""
        bits = 8 * size + 16 - 4 * self.factor + 20 + (8 if self.factor >= 7 else 0)
        fixed = 12.25 if self.factor >= 7 else 14.25
        return (preamble + fixed + math.ceil(max(bits, 0) / (4 * self.factor)) * self.coding) * self.symbol_s

    def is_near(self, other: "Channel") -> bool:
        return abs(self.hz - other.hz) < 1000

    def matches(self, other: "Channel") -> bool:
        return self.is_near(other) and (self.width, self.factor) == (other.width, other.factor)


@dataclass(eq=False)
class Frame:
    sender: "Station"
    channel: Channel
    power_dbm: int
    data: bytes
    airtime_s: float
    handed_at: float
    sent_at: float = field(default_factory=now)
    locked: set["Station"] = field(default_factory=set)
    """The receivers that caught its preamble."""
    spoilt: set["Station"] = field(default_factory=set)


class Station:
    """A transceiver. `channel` is None while it does not listen."""

    driver: str

    def __init__(self, ether: "Ether") -> None:
        self.ether, self.number = ether, len(ether.stations) + 1
        self.channel: Channel | None = None
        self.sent: list[Frame] = []
        self.boots = 0
        self.misuses: list[str] = []
        """What the host has done that the real thing would not forgive."""
        ether.stations.append(self)

    @property
    def settings(self) -> str:
        """The keys by which a node finds it."""
        raise NotImplementedError

    @property
    def environment(self) -> dict[str, str]:
        return {}

    def reset(self) -> None:
        """As after a dip in its power."""
        raise NotImplementedError

    def frame_begins(self) -> None:
        pass

    def frame_ends(self, data: bytes | None, rssi_dbm: float) -> None:
        """`data` is None if the frame fails its CRC."""

    def stop_listening(self) -> None:
        self.channel = None
        for frame in self.ether.on_air:
            frame.locked.discard(self)

    def has_carrier(self) -> bool:
        """A preamble takes some symbols to notice."""
        locked = (frame for frame in self.ether.on_air if self in frame.locked)
        return any(now() - frame.sent_at > 4 * frame.channel.symbol_s for frame in locked)

    def level_dbm(self) -> float:
        heard = (self.ether.rssi_dbm(frame, self) for frame in self.ether.reaching(self))
        return max(JAM_DBM if self.ether.is_jammed else QUIET_DBM, *heard, QUIET_DBM)

    async def transmit(self, channel: Channel, power_dbm: int, data: bytes, airtime_s: float, handed_at: float) -> None:
        self.stop_listening()
        self.sent.append(frame := Frame(self, channel, power_dbm, data, airtime_s, handed_at))
        await self.ether.carry(frame)


class Ether:
    """`hears` takes two stations' numbers. Frames collide at each receiver separately."""

    def __init__(self, hears: Callable[[int, int], bool] = lambda one, other: True, loss: float = 0) -> None:
        self.hears, self.loss, self.chance = hears, loss, random.Random(1)
        self.path_loss_db = 100.0
        self.is_jammed = False
        self.stations: list[Station] = []
        self.on_air: list[Frame] = []
        self.errors: list[object] = []
        self._tasks: set[asyncio.Task[None]] = set()
        self.loop = asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda _, context: self.errors.append(context))
        # Otherwise a busy test would delay each of a chip's answers by 5 ms.
        self._switch_s = sys.getswitchinterval()
        sys.setswitchinterval(50e-6)
        self._thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self._thread.start()

    def call(self, action: Callable[[], Any]) -> Any:
        """Runs it on the loop, for a test."""

        async def run() -> Any:
            return action()

        return asyncio.run_coroutine_threadsafe(run(), self.loop).result()

    def spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.add(task := self.loop.create_task(work))
        task.add_done_callback(self._forget)
        return task

    def _forget(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and task.exception():
            self.errors.append(task.exception())

    def close(self) -> None:
        while self.call(lambda: [task.cancel() for task in self._tasks]):
            time.sleep(0.01)
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()
        sys.setswitchinterval(self._switch_s)

    def rssi_dbm(self, frame: Frame, _receiver: Station) -> float:
        return frame.power_dbm - self.path_loss_db

    def reaching(self, station: Station) -> list[Frame]:
        return [frame for frame in self.on_air if self._reaches(frame, station)]

    def _reaches(self, frame: Frame, station: Station) -> bool:
        is_tuned = station.channel is not None and station.channel.is_near(frame.channel)
        return is_tuned and self.hears(frame.sender.number, station.number)

    async def carry(self, frame: Frame) -> None:
        for station in self.stations:
            if not station.channel or not self._reaches(frame, station):
                continue
            if rivals := self.reaching(station):
                for each in [frame, *rivals]:
                    each.spoilt.add(station)
            can_lock = not (self.is_jammed or any(station in it.locked for it in rivals))
            if can_lock and station.channel.matches(frame.channel):
                frame.locked.add(station)
                station.frame_begins()
        self.on_air.append(frame)
        is_whole = False
        try:
            await asyncio.sleep(frame.airtime_s)
            is_whole = not self.is_jammed
        finally:
            self.on_air.remove(frame)
            for station in sorted(frame.locked, key=lambda it: it.number):
                passes = is_whole and station not in frame.spoilt and self.chance.random() >= self.loss
                station.frame_ends(frame.data if passes else None, self.rssi_dbm(frame, station))
