"""An SX1262 on a board with a TCXO and an antenna switch. The node reaches it through `linux.c`."""

import asyncio
import contextlib
import errno
import socket
import struct
import subprocess
from pathlib import Path

from .ether import QUIET_DBM, Channel, Ether, Station, now

RESET, BUSY, DIO1, RX_ENABLE, TX_ENABLE = 18, 20, 16, 12, 13
OUTPUT, RISING = 8, 16
STANDBY_RC, STANDBY_XOSC, RX, TX = 2, 3, 5, 6
TX_DONE, RX_DONE, PREAMBLE, SYNC_WORD, HEADER, _, BAD_CRC = (1 << bit for bit in range(7))
XOSC_ERROR = 1 << 5
LORA_WIDTHS = {4: 125_000, 5: 250_000, 6: 500_000}
FSK_FILTERS = {0x0B: 117_300, 0x1A: 156_200, 0x12: 187_200, 0x0A: 234_300, 0x19: 312_000, 0x11: 373_600, 9: 467_000}
# The bytes that follow each command that sets something. Where two are given, the second is for LoRa.
SIZES = {0x02: [2], 0x07: [2], 0x08: [8], 0x80: [1], 0x82: [3], 0x83: [3], 0x86: [4], 0x89: [1], 0x8A: [1]}
SIZES |= {0x8B: [8, 4], 0x8C: [9, 6], 0x8E: [2], 0x8F: [2], 0x93: [1], 0x95: [4], 0x97: [4], 0x98: [2], 0x9D: [1]}
ONLY_IN_STANDBY_RC = {0x89, 0x8A, 0x97, 0x98}
ONLY_IN_STANDBY = {0x86, 0x8B, 0x8C, 0x8E, 0x8F, 0x95}


class Sx1262(Station):
    driver = "sx1262"

    def __init__(self, ether: Ether, folder: Path) -> None:
        super().__init__(ether)
        self.path, self.library = folder / f"sx1262-{self.number}", folder / "linux.so"
        if not self.library.exists():
            source = Path(__file__).with_name("linux.c")
            subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, source, "-ldl"], check=True)
        self.is_wired = True
        self.lines: dict[int, socket.socket] = {}
        self.outputs: dict[int, bool] = {}
        self.sending: asyncio.Task[None] | None = None
        server = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        server.bind(str(self.path))
        server.listen()
        server.setblocking(False)
        ether.call(self.reset)
        ether.call(lambda: ether.spawn(self.accept(server)))

    @property
    def settings(self) -> str:
        pins = f"reset = {RESET}, busy = {BUSY}, dio1 = {DIO1}, rx_enable = {RX_ENABLE}, tx_enable = {TX_ENABLE}"
        return f"driver = 'sx1262'\ndevice = '{self.path}'\ntcxo_volts = 1.8\npins = {{ chip = '{self.path}', {pins} }}"

    @property
    def environment(self) -> dict[str, str]:
        return {"LD_PRELOAD": str(self.library)}

    def reset(self) -> None:
        self.boots += 1
        # Until the host notices, it cannot be blamed for commands that no longer fit.
        self.was_reset_by_host = False
        self.stand_by(STANDBY_RC)
        self.given: dict[int, bytes] = {}
        self.registers = {0x0740: 0x14, 0x0741: 0x24, 0x0736: 0x0D, 0x0889: 0x04, 0x08AC: 0x94, 0x08D8: 0xC8}
        self.buffer, self.received, self.next_start, self.rssi_dbm = bytearray(256), bytes(2), 0, 0.0
        self.flags, self.errors, self.busy_until = 0, XOSC_ERROR, now() + 0.0035

    def stand_by(self, mode: int) -> None:
        self.mode = mode
        self.stop_listening()
        if self.sending:
            self.sending.cancel()

    async def accept(self, server: socket.socket) -> None:
        with server:
            while True:
                self.ether.spawn(self.serve((await self.ether.loop.sock_accept(server))[0]))

    async def serve(self, line: socket.socket) -> None:
        ended = asyncio.Event()

        def read() -> None:
            with contextlib.suppress(ConnectionError):
                if message := line.recv(512):
                    line.send(self.answer(line, message[:1], message[1:]))
                    return
            ended.set()

        with line:
            self.ether.loop.add_reader(line, read)
            try:
                await ended.wait()
            finally:
                self.ether.loop.remove_reader(line)
                self.lines = {pin: other for pin, other in self.lines.items() if other is not line}

    def answer(self, line: socket.socket, letter: bytes, data: bytes) -> bytes:
        if letter == b"T":
            return b"\0" + (self.transfer(data) if self.is_wired else bytes(len(data)))
        if letter == b"G":
            return b"\0" + struct.pack("Q", line is self.lines.get(BUSY) and self.is_busy())
        if letter == b"S":
            self.drive(next(pin for pin in self.lines if self.lines[pin] is line), bool(data[0] & data[8] & 1))
        elif letter == b"L":
            pin, flags, count = struct.unpack("3Q", data)
            if pin in self.lines or count != 1:
                return bytes([errno.EBUSY])
            self.lines[pin] = line
            self.expect(pin != DIO1 or bool(flags & RISING), "DIO1 is not watched for rising edges")
            self.expect(not (flags & OUTPUT and pin in (BUSY, DIO1)), "it drives the chip's output")
            if flags & OUTPUT:
                self.drive(pin, False)
        else:
            number = int.from_bytes(data, "little")
            self.expect({b"M": number == 0, b"B": number == 8, b"H": number <= 16e6}[letter], "the bus is set wrongly")
        return b"\0"

    def expect(self, holds: bool, misuse: str) -> bool:
        if not holds:
            self.misuses.append(misuse)
        return holds

    def is_busy(self) -> bool:
        return self.is_wired and (now() < self.busy_until or self.outputs.get(RESET) is False)

    def drive(self, pin: int, is_high: bool) -> None:
        if pin == RESET and not (is_high and self.outputs.get(RESET)):
            self.reset()
            self.was_reset_by_host = True
        self.outputs[pin] = is_high

    def routed(self) -> int:
        return self.flags & int.from_bytes(self.given.get(0x08, bytes(8))[2:4])

    def raise_flags(self, flags: int) -> None:
        was_high = self.routed()
        self.flags |= flags & int.from_bytes(self.given.get(0x08, bytes(8))[:2])
        if self.routed() and not was_high and DIO1 in self.lines:
            with contextlib.suppress(OSError):
                self.lines[DIO1].send(bytes(48))

    @property
    def is_lora(self) -> bool:
        return self.given.get(0x8A) == b"\x01"

    def transfer(self, message: bytes) -> bytes:
        """The chip sends its status in every byte that has no data."""
        command, data, status = message[0], message[1:], bytes([self.mode << 4 | 2])
        # A reset can come between a look at BUSY and the command.
        if self.is_busy():
            self.expect(not self.was_reset_by_host, "a command came while it was busy")
            return bytes(len(message))
        address, level = int.from_bytes(data[:2]), bytes([int(-2 * self.rssi_dbm)])
        snr = struct.pack("b", round(4 * min(self.rssi_dbm - QUIET_DBM, 12)))
        answers = {
            0x12: status + self.flags.to_bytes(2),
            0x13: status + self.received,
            0x14: status + (level + snr + level if self.is_lora else b"\x02" + level + level),
            0x15: status + bytes([int(-2 * self.level_dbm())]),
            0x17: status + self.errors.to_bytes(2),
        }
        if command == 0x1D:
            answers[command] = 3 * status + bytes(self.registers.get(address + at, 0) for at in range(len(data)))
        elif command == 0x1E:
            answers[command] = 2 * status + (2 * self.buffer)[data[0] :]
        elif command == 0x0D:
            self.registers |= dict(enumerate(data[2:], address))
        elif command == 0x0E:
            for at, byte in enumerate(data[1:], data[0]):
                self.buffer[at % 256] = byte
        elif command not in answers and self.is_allowed(command, data):
            self.given[command] = data
            self.obey(command, data)
        return (status + answers.get(command, b"")).ljust(len(message), status)[: len(message)]

    def is_allowed(self, command: int, data: bytes) -> bool:
        modes = [STANDBY_RC] + [STANDBY_XOSC] * (command not in ONLY_IN_STANDBY_RC)
        return self.was_reset_by_host and self.expect(
            len(data) == SIZES.get(command, [-1])[-self.is_lora]
            and (self.mode in modes or command not in ONLY_IN_STANDBY | ONLY_IN_STANDBY_RC),
            f"{command:#x} came with {len(data)} bytes in mode {self.mode}",
        )

    def obey(self, command: int, data: bytes) -> None:
        has_clock = 0x97 in self.given
        if command == 0x02:
            self.flags &= ~int.from_bytes(data)
        elif command == 0x07:
            self.errors = 0
        elif command == 0x80:
            self.stand_by(STANDBY_XOSC if data[0] else STANDBY_RC)
        elif command == 0x8A:
            for stale in 0x8B, 0x8C:
                self.given.pop(stale, None)
        elif command in (0x89, 0x98):
            self.busy_until = now() + 0.0035 + int.from_bytes(self.given.get(0x97, bytes(4))[1:]) / 64e3
            self.errors |= XOSC_ERROR * (not has_clock)
        elif command in (0x82, 0x83) and not has_clock:
            self.errors |= XOSC_ERROR
        elif command == 0x82:
            self.expect(data == b"\xff\xff\xff", "it would stop listening after one frame")
            self.mode, self.next_start = RX, self.given[0x8F][1]
            self.channel = self.tuned() if self.is_switched(RX_ENABLE) else None
        elif command == 0x83:
            self.mode = TX
            self.sending = self.ether.spawn(self.send(int.from_bytes(data) / 64e3))

    def is_switched(self, to: int) -> bool:
        is_right = all(self.outputs.get(pin) == (pin == to) for pin in (RX_ENABLE, TX_ENABLE))
        return self.expect(is_right, "the antenna is switched the wrong way")

    def tuned(self) -> Channel:
        hz, modulation = round(int.from_bytes(self.given[0x86]) * 32e6 / 2**25), self.given[0x8B]
        low, high = self.given[0x98]
        self.expect(4e6 * low <= hz <= 4e6 * high, "the image is calibrated for another band")
        if self.is_lora:
            channel = Channel(hz, LORA_WIDTHS[modulation[1]], modulation[0], 4 + modulation[2])
            self.expect(bool(modulation[3]) == (channel.symbol_s > 0.016), "the low data rate mode is wrong")
        else:
            channel = Channel(hz, round(32 * 32e6 / int.from_bytes(modulation[:3])), 0)
            deviation_hz = int.from_bytes(modulation[5:]) * 32e6 / 2**25
            self.expect(FSK_FILTERS[modulation[4]] >= channel.width + 2 * deviation_hz, "the filter is too narrow")
        is_widest = self.is_lora and channel.width == 500_000
        self.expect(bool(self.registers[0x0889] & 4) != is_widest, "the remedy for 500 kHz is wrong")
        return channel

    async def send(self, timeout_s: float) -> None:
        channel, packet, start = self.tuned(), self.given[0x8C], self.given[0x8F][0]
        preamble, size = int.from_bytes(packet[:2]), packet[3 if self.is_lora else 6]
        if self.is_lora:
            self.expect((packet[2], packet[4], packet[5]) == (0, 1, 0), "no header, no CRC or inverted")
            airtime_s = channel.lora_s(preamble, size)
        else:
            self.expect(packet[5] == 1 and packet[7] in (2, 6), "no length, or no CRC of two bytes")
            airtime_s = (preamble + packet[3] + 8 * (1 + size + 2)) / channel.width
        self.expect(not 0 < timeout_s < airtime_s, "the frame would time out")
        self.expect(self.given[0x95] == bytes([4, 7, 0, 1]) and self.registers[0x08D8] & 0x1E == 0x1E, "bad amplifier")
        self.is_switched(TX_ENABLE)
        data, (power_dbm,) = bytes((2 * self.buffer)[start : start + size]), struct.unpack("b", self.given[0x8E][:1])
        await self.transmit(channel, power_dbm, data, airtime_s, now())
        self.mode = self.given.get(0x93, b"\x20")[0] >> 4
        self.raise_flags(TX_DONE)

    def frame_begins(self) -> None:
        self.raise_flags(PREAMBLE | (HEADER if self.is_lora else SYNC_WORD))

    def frame_ends(self, data: bytes | None, rssi_dbm: float) -> None:
        # In FSK, the packet's length is the most that it takes.
        if data and not self.is_lora and len(data) > self.given[0x8C][6]:
            data = None
        contents = data or bytes(20)
        for at, byte in enumerate(contents, self.next_start):
            self.buffer[at % 256] = byte
        self.received, self.rssi_dbm = bytes([len(contents), self.next_start]), rssi_dbm
        self.next_start = (self.next_start + len(contents)) % 256
        self.raise_flags(RX_DONE | (0 if data else BAD_CRC))
