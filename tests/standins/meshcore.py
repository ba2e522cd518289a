"""MeshCore's KISS modem on an SX1262, as version 2 of that firmware behaves."""

import asyncio
import struct
from pathlib import Path

from .ether import QUIET_DBM, Channel, Ether, now
from .port import Firmware

TX_DELAY, PERSISTENCE, SLOT_TIME, TX_TAIL, FULL_DUPLEX, HARDWARE = range(1, 7)
BUILT_IN = Channel(869_618_000, 62_500, 8)
OK, ERROR, SENT, SIGNAL = 0xF0, 0xF1, 0xF8, 0xF9
BUSY, UNKNOWN = b"\x07", b"\x05"


class MeshCore(Firmware):
    """With `keeps_port`, it is behind a USB bridge, so its host sees nothing of a restart."""

    driver = "meshcore"

    def __init__(self, ether: Ether, path: Path | None, port: int = 0, keeps_port: bool = False) -> None:
        self.keeps_port, self.fails_to_send = keeps_port, False
        self.restarts_due = 0
        """Each ends just as a frame comes, so that all before that frame has gone to the modem's earlier self."""
        super().__init__(ether, path, port)

    def reset(self) -> None:
        if self.keeps_port:
            self.boots += 1
            self.forget()
        else:
            super().reset()

    def forget(self) -> None:
        self.timing = {TX_DELAY: 50, PERSISTENCE: 63, SLOT_TIME: 10, TX_TAIL: 0, FULL_DUPLEX: 0}
        self.told_radio, self.told_power, self.reports_signal, self.fails_to_send = bytes(10), bytes(1), True, False
        self.tuned, self.power_dbm = BUILT_IN, 22
        if self.sending:
            self.sending.cancel()
        self.stop_listening()
        self.channel = BUILT_IN

    async def run(self) -> None:
        self.sending: asyncio.Task[None] | None = None
        self.forget()
        async with asyncio.TaskGroup() as parts:
            while True:
                frame = await self.frames.get()
                command, data = frame[0], frame[1:]
                if command == 0 and self.restarts_due and any(self.told_radio):
                    self.restarts_due -= 1
                    self.reset()
                    await asyncio.sleep(0)
                if command == 0 and self.sending and not self.sending.done():
                    self.misuses.append("a frame came while another was waiting")
                    self.answer(ERROR, BUSY)
                elif command == 0 and 0 < len(data) <= 255:
                    self.sending = parts.create_task(self.send(data))
                elif command in self.timing and data:
                    self.timing[command] = data[0]
                elif command == HARDWARE and data:
                    self.obey(data[0], data[1:])

    def answer(self, code: int, data: bytes = b"") -> None:
        self.write(HARDWARE, bytes([code]) + data)

    def obey(self, code: int, data: bytes) -> None:
        answers = {0x0B: self.told_radio, 0x0C: self.told_power, 0x0D: signed_byte(self.level_dbm()), 0x17: b""}
        answers[0x0E] = bytes([self.has_carrier()])
        if code in answers:
            self.answer(code | 0x80, answers[code])
        elif code == 0x09 and len(data) >= 10:
            self.told_radio, self.tuned = data[:10], Channel(*struct.unpack("<IIBB", data[:10]))
            self.channel = self.channel and self.tuned
            self.answer(OK)
        elif code == 0x0A and data:
            # It repeats any power, and its radio ignores one that is out of range.
            self.told_power, (power_dbm,) = data[:1], struct.unpack("b", data[:1])
            self.power_dbm = power_dbm if -9 <= power_dbm <= 22 else self.power_dbm
            self.answer(OK)
        elif code == 0x19 and data:
            self.reports_signal = bool(data[0])
            self.answer(0x9A, bytes([self.reports_signal]))
        elif code == 0x18:
            self.answer(OK)
            self.ether.loop.call_later(0.05, self.reset)
        else:
            self.answer(ERROR, UNKNOWN)

    def airtime_s(self, size: int) -> float:
        return self.tuned.lora_s(32 if self.tuned.factor <= 8 else 16, size)

    async def send(self, data: bytes) -> None:
        handed_at = began = now()
        while not self.timing[FULL_DUPLEX]:
            if self.has_carrier():
                if now() - began >= 1.5 * self.airtime_s(255):
                    break
                await asyncio.sleep(0.002)
            elif self.ether.chance.randrange(256) <= self.timing[PERSISTENCE]:
                break
            else:
                await asyncio.sleep(self.timing[SLOT_TIME] / 100)
                began = now()
        # In steps, so that a busy machine which delays the host's answers lengthens this wait too.
        waited_ms = 0
        while waited_ms < 10 * self.timing[TX_DELAY]:
            await asyncio.sleep(0.002)
            waited_ms += 2
        if not self.fails_to_send:
            await self.transmit(self.tuned, self.power_dbm, data, self.airtime_s(len(data)), handed_at)
        self.channel = self.tuned
        self.answer(SENT, bytes([not self.fails_to_send]))

    def frame_ends(self, data: bytes | None, rssi_dbm: float) -> None:
        if data:
            self.write(0, data)
            if self.reports_signal:
                self.answer(SIGNAL, signed_byte(4 * min(rssi_dbm - QUIET_DBM, 12)) + signed_byte(rssi_dbm))


def signed_byte(value: float) -> bytes:
    return bytes([int(value) % 256])
