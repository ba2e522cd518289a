"""KISS modems for nodes to use: mock ones on loopback and on ptys, and real TNCs that are joined by their audio."""

import contextlib
import os
import select
import shutil
import socket
import subprocess
import threading
import time
import tty

from rig import free_port

END = b"\xc0"


class Mock:
    """Hands each frame to the other modems of its `channel`, after `mangle` has had it, and notes when it was sent."""

    def __init__(self, channel):
        self.channel, self.sent, self.mangle, self.line = channel, [], lambda frame: frame, None
        self.lock = threading.Lock()
        channel.append(self)
        self.plug_in()

    def plug_in(self):
        self.is_plugged_in = True
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()

    def unplug(self):
        self.is_plugged_in = False
        self.thread.join()

    def run(self):
        raise NotImplementedError

    def has_input(self, file):
        while self.is_plugged_in and not select.select([file], [], [], 0.05)[0]:
            pass
        return self.is_plugged_in

    def serve(self, line):
        os.set_blocking(line, False)
        self.line, rest = line, b""
        with contextlib.suppress(OSError):
            while self.has_input(line) and (more := os.read(line, 4096)):
                *frames, rest = (rest + more).split(END)
                for frame in filter(None, frames):
                    self.sent.append((time.monotonic(), len(frame) - frame.count(b"\xdb") - 1))
                    for other in set(self.channel) - {self}:
                        other.hear(END + frame + END)
        with self.lock:
            self.line = None

    def hear(self, frame):
        with self.lock, contextlib.suppress(OSError):
            if self.line is not None:
                os.write(self.line, self.mangle(frame))


class TcpMock(Mock):
    def __init__(self, channel, _folder):
        self.port = free_port()
        self.address = f"tcp://127.0.0.1:{self.port}"
        super().__init__(channel)

    def run(self):
        with socket.create_server(("127.0.0.1", self.port)) as server:
            while self.has_input(server):
                with server.accept()[0] as connection:
                    self.serve(connection.fileno())


class SerialMock(Mock):
    def __init__(self, channel, folder):
        self.address = folder / f"ttyUSB{len(channel)}"
        super().__init__(channel)

    def run(self):
        modem, port = os.openpty()
        tty.setraw(port)
        self.address.symlink_to(os.ttyname(port))
        self.serve(modem)
        self.address.unlink()
        os.close(modem)
        os.close(port)


class Direwolf:
    """A software TNC at 9,600 bit/s. It listens on its standard input, and its sound card is a pipe."""

    BYTES_A_SECOND = 2 * 48_000

    def __init__(self, rig, name):
        assert shutil.which("direwolf"), "install direwolf"
        home, port = rig.folder / name, free_port()
        home.mkdir()
        os.mkfifo(home / "speaker")
        self.speaker = os.open(home / "speaker", os.O_RDWR | os.O_NONBLOCK)
        (home / ".asoundrc").write_text(f'pcm.pipe {{ type file; slave.pcm null; file "{home}/speaker"; format raw }}')
        (home / "direwolf.conf").write_text(
            "ADEVICE stdin pipe\nARATE 48000\nCHANNEL 0\nMYCALL N0CALL\nMODEM 9600\n"
            f"TXDELAY 5\nTXTAIL 2\nSLOTTIME 1\nPERSIST 255\nAGWPORT 0\nKISSPORT {port}\n"
        )
        self.address = f"tcp://127.0.0.1:{port}"
        options = {"env": os.environ | {"HOME": str(home)}, "stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL}
        self.process = rig.spawn(["direwolf", "-t", "0", "-q", "hd"], cwd=home, bufsize=0, **options)

    def listen_to(self, other):
        threading.Thread(target=self.play, args=[other.speaker], daemon=True).start()

    def play(self, speaker):
        """In real time, and with silence between frames, without which the channel would never seem clear."""
        size, due = self.BYTES_A_SECOND // 100, time.monotonic()
        with contextlib.suppress(BrokenPipeError):
            while True:
                sound = os.read(speaker, size) if select.select([speaker], [], [], 0)[0] else b""
                self.process.stdin.write(sound or bytes(size))
                due += 0.01
                time.sleep(max(0, due - time.monotonic()))
        os.close(speaker)
