"""A microcontroller behind a serial port or a TCP socket, which speaks in KISS frames."""

import asyncio
import contextlib
import os
import socket
import tty
from pathlib import Path

from .ether import Ether, Station, now

END, ESCAPE = b"\xc0", b"\xdb"
BYTE_S = 10 / 115_200


class Firmware(Station):
    """With a `path` it is on USB, and its port vanishes while it restarts. Otherwise it is on Wi-Fi."""

    boot_s = 0.5

    def __init__(self, ether: Ether, path: Path | None, port: int = 0) -> None:
        super().__init__(ether)
        self.path, self.port, self.is_hung = path, port, False
        self.frames: asyncio.Queue[bytes] = asyncio.Queue()
        self.last_byte_at = now()
        self._line: int | None = None
        self._connection: socket.socket | None = None
        self._free_at = {"in": 0.0, "out": 0.0}
        self._life = ether.call(lambda: ether.spawn(self._live()))

    @property
    def address(self) -> str:
        return str(self.path or f"tcp://127.0.0.1:{self.port}")

    @property
    def settings(self) -> str:
        return f"driver = '{self.driver}'\ndevice = '{self.address}'"

    async def run(self) -> None:
        """The firmware, from its start."""
        raise NotImplementedError

    def reset(self) -> None:
        self._life.cancel()
        self._life = self.ether.spawn(self._live())

    def write(self, command: int, data: bytes = b"") -> None:
        escaped = data.replace(ESCAPE, b"\xdb\xdd").replace(END, b"\xdb\xdc")
        frame = END + bytes([command]) + escaped + END
        self.ether.loop.call_at(self._arrival("out", len(frame)), self._emit, self.boots, frame)

    def _emit(self, boot: int, frame: bytes) -> None:
        with contextlib.suppress(OSError):
            if self._line is not None and boot == self.boots and not self.is_hung:
                os.write(self._line, frame)

    def _arrival(self, way: str, size: int) -> float:
        self._free_at[way] = max(self._free_at[way], now()) + size * BYTE_S
        return self._free_at[way]

    def has_host_on_wifi(self) -> bool:
        return self._connection is not None

    def hang_up(self) -> None:
        with contextlib.suppress(OSError):
            if self._connection:
                self._connection.shutdown(socket.SHUT_RDWR)

    async def _live(self) -> None:
        self.stop_listening()
        await asyncio.sleep(self.boot_s)
        self.boots += 1
        self.frames, self.is_hung = asyncio.Queue(), False
        async with asyncio.TaskGroup() as parts:
            parts.create_task(self._on_usb(self.path) if self.path else self._on_wifi())
            parts.create_task(self.run())

    async def _on_usb(self, path: Path) -> None:
        ours, theirs = os.openpty()
        tty.setraw(theirs)
        path.symlink_to(os.ttyname(theirs))
        try:
            await self._serve(ours)
        finally:
            path.unlink()
            os.close(ours)
            os.close(theirs)

    async def _on_wifi(self) -> None:
        with socket.create_server(("127.0.0.1", self.port)) as server:
            server.setblocking(False)
            while True:
                with (await self.ether.loop.sock_accept(server))[0] as connection:
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    self._connection, self.last_byte_at = connection, now()
                    try:
                        await self._serve(connection.fileno())
                    finally:
                        self._connection = None

    async def _serve(self, line: int) -> None:
        os.set_blocking(line, False)
        ended, rest = asyncio.Event(), b""

        def read() -> None:
            nonlocal rest
            more = b""
            with contextlib.suppress(OSError):
                more = os.read(line, 4096)
            if not more:
                ended.set()
            self.last_byte_at = now()
            *frames, rest = (rest + more).split(END)
            for frame in filter(None, [] if self.is_hung else frames):
                contents = frame.replace(b"\xdb\xdc", END).replace(b"\xdb\xdd", ESCAPE)
                self.ether.loop.call_at(self._arrival("in", len(frame) + 2), self.frames.put_nowait, contents)

        self._line = line
        self.ether.loop.add_reader(line, read)
        try:
            await ended.wait()
        finally:
            self.ether.loop.remove_reader(line)
            self._line = None
