"""An RNode with an ESP32 and an SX1262, as firmware 1.86 behaves."""

import asyncio
import math
import struct
from pathlib import Path

from .ether import QUIET_DBM, Channel, Ether, now
from .port import Firmware

FREQUENCY, BANDWIDTH, POWER, FACTOR, CODING, STATE, DETECT, RESET = 1, 2, 3, 4, 5, 6, 8, 0x55
STEP_S = 0.003
BIN_S = 7.5
UNKNOWN_FLOOR_DBM = -292.0


class RNode(Firmware):
    """With a `saved` channel, it is in TNC mode."""

    driver = "rnode"

    def __init__(self, ether: Ether, path: Path | None, port: int = 0, saved: Channel | None = None) -> None:
        self.saved, self.most_dbm, self.has_radio = saved, 22, True
        self.queue: list[tuple[float, bytes]] = []
        self.running: Channel | None = None
        super().__init__(ether, path, port)

    async def run(self) -> None:
        self.wanted = {FREQUENCY: 0, BANDWIDTH: 0, POWER: 0xFF, FACTOR: 0, CODING: 5}
        self.queue, self.running, self.power_dbm = [], None, 0
        self.floor_dbm, self.bins_ms, self.carriers = UNKNOWN_FLOOR_DBM, dict[int, int](), list[tuple[float, float]]()
        self.booted_at, self.band = now(), 1
        self.blocked, self.has_frames = asyncio.Lock(), asyncio.Event()
        """Its one loop reads nothing from the host while it sends, or blinks."""
        self.write(RESET, b"\xf8")
        if saved := self.saved:
            self.wanted = {FREQUENCY: saved.hz, BANDWIDTH: saved.width, POWER: 17, FACTOR: saved.factor, CODING: 5}
            await self.start()
        await asyncio.gather(self.obey(), self.contend(), self.each_second())

    async def obey(self) -> None:
        while True:
            frame = await self.frames.get()
            async with self.blocked:
                await self.take(frame[0], frame[1:])

    async def take(self, command: int, data: bytes) -> None:
        if command == 0 and data:
            if len(self.queue) < 200 and sum(len(frame) for _, frame in self.queue) + len(data) <= 6144:
                self.queue.append((now(), data))
                self.has_frames.set()
        elif command in self.wanted:
            size = 4 if command in (FREQUENCY, BANDWIDTH) else 1
            if (value := int.from_bytes(data[:size])) != (0 if size == 4 else 0xFF):
                least, most = {POWER: (0, self.most_dbm), FACTOR: (5, 12), CODING: (5, 8)}.get(command, (0, value))
                self.wanted[command] = min(max(value, least), most)
                # In TNC mode it only repeats the new value.
                if self.running and not self.saved:
                    self.tune()
            self.write(command, self.wanted[command].to_bytes(size))
        elif command == STATE:
            if data == b"\x00":
                self.stop()
            elif data == b"\x01":
                await self.start()
            self.write(STATE, bytes([bool(self.running)]))
        elif (command, data) == (DETECT, b"\x73"):
            self.write(DETECT, b"\x46")
        elif (command, data) == (RESET, b"\xf8"):
            self.reset()

    def tune(self) -> None:
        self.wanted[FREQUENCY] = int(int(self.wanted[FREQUENCY] * 2**25 / 32e6) * 32e6 / 2**25)
        self.running = self.channel = Channel(*(self.wanted[key] for key in (FREQUENCY, BANDWIDTH, FACTOR, CODING)))
        self.power_dbm = self.wanted[POWER]

    async def start(self) -> None:
        was_running = self.running
        is_set = all(self.wanted[key] for key in (FREQUENCY, BANDWIDTH, FACTOR)) and self.wanted[POWER] != 0xFF
        if not was_running and self.has_radio and is_set:
            self.bins_ms.clear()
            self.tune()
        self.write(STATE, bytes([bool(self.running)]))
        await asyncio.sleep(0 if was_running else 0.6)

    def stop(self) -> None:
        self.running = None
        self.stop_listening()

    def frame_ends(self, data: bytes | None, rssi_dbm: float) -> None:
        # A frame whose first byte is odd is half of a longer one.
        if data and not data[0] & 1:
            self.write(0x23, bytes([round(rssi_dbm + 157)]))
            self.write(0x24, struct.pack("b", round(4 * min(rssi_dbm - QUIET_DBM, 12))))
            self.write(0, data[1:])

    def frame_begins(self) -> None:
        self.carriers = [(at, span) for at, span in self.carriers if at > now() - BIN_S]
        self.ether.loop.call_soon(
            lambda: self.carriers.extend((now(), it.airtime_s) for it in self.ether.on_air if self in it.locked)
        )

    def has_interference(self) -> bool:
        return not self.has_carrier() and self.level_dbm() > self.floor_dbm + 11

    def own_share(self) -> float:
        current = int((now() - self.booted_at) / BIN_S)
        return (self.bins_ms.get(current, 0) + self.bins_ms.get(current - 1, 0)) / (2000 * BIN_S)

    def report(self, level_dbm: float, has_interference: bool) -> None:
        own, hour = self.own_share(), sum(self.bins_ms.values()) / 3.6e6
        load = min(1, own + sum(span for at, span in self.carriers if at > now() - BIN_S) / BIN_S)
        percent = int(100 * own)
        self.band = 1 if percent <= 7 else min(4, 2 + percent * 2 // 78)
        level, floor = (int(dbm + 157) % 256 for dbm in (level_dbm, self.floor_dbm))
        shares = (int(10_000 * share) for share in (own, hour, load, hour))
        self.write(0x25, struct.pack(">4H3B", *shares, level, floor, level if has_interference else 0xFF))

    async def each_second(self) -> None:
        while True:
            await asyncio.sleep(1)
            async with self.blocked:
                if self.has_host_on_wifi() and now() - self.last_byte_at >= 6.5:
                    self.hang_up()
                    self.stop()
                if self.running:
                    # After a start it takes any level for the floor, and later only those that are near the floor.
                    if not self.ether.reaching(self) and (
                        self.floor_dbm == UNKNOWN_FLOOR_DBM or not self.has_interference()
                    ):
                        self.floor_dbm = self.level_dbm()
                    self.report(self.level_dbm(), self.has_interference())

    async def contend(self) -> None:
        while True:
            await self.has_frames.wait()
            while not (channel := self.running):
                await asyncio.sleep(0.05)
            rate_bps = channel.factor * 4 / channel.coding / channel.symbol_s
            least_s = 0.006 if rate_bps > 30e3 else 0.024
            slot_s = min(int(12e3 * channel.symbol_s) / 1e3, 0.1)
            slot_s = least_s if slot_s < 0.024 else slot_s
            left_s = slot_s * self.ether.chance.randrange(15 * (self.band - 1), 15 * self.band - 1)
            quiet_s, before = 0.0, now()
            while self.running and (quiet_s <= 2 * slot_s or left_s > 0):
                await asyncio.sleep(STEP_S)
                step_s, before = now() - before, now()
                quiet_s = 0 if self.has_carrier() or self.has_interference() else quiet_s + step_s
                left_s -= step_s if quiet_s > 2 * slot_s else 0
            async with self.blocked:
                if self.running:
                    preamble = max(18, math.ceil(round(least_s / channel.symbol_s, 6)))
                    await self.send(channel, preamble, len(self.queue) if rate_bps <= 14e3 else 1)
            if not self.queue:
                self.has_frames.clear()

    async def send(self, channel: Channel, preamble: int, count: int) -> None:
        level_dbm = self.level_dbm()
        for _ in range(count):
            handed_at, data = self.queue.pop(0)
            data = bytes([self.ether.chance.randrange(16) << 4]) + data
            if len(data) > 255:
                self.misuses.append("a frame would have been split")
            await self.transmit(channel, self.power_dbm, data, channel.lora_s(preamble, len(data)), handed_at)
            # Its own sum has no whole blocks of symbols.
            blocks = (8 * len(data) + 36 - 4 * channel.factor + 8 * (channel.factor >= 7)) / (4 * channel.factor)
            symbols = blocks * channel.coding + preamble + (8.25 if channel.factor >= 7 else 10.25)
            current = int((now() - self.booted_at) / BIN_S)
            self.bins_ms[current] = self.bins_ms.get(current, 0) + int(1e3 * symbols * channel.symbol_s)
        self.channel = channel
        self.report(level_dbm, False)
