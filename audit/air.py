"""KISS modems on loopback. They listen before they send, lose frames, and collide where they cannot hear each other."""

import random
import socket
import threading
import time
from contextlib import suppress

from .fleet import MODEMS, NODES, Fleet, neighbours
from .history import Findings, History
from .record import Recorder, now

END, ESCAPE = b"\xc0", b"\xdb"
LOSS = 0.03
# docs/radios.md: a radio earns at 88% of its duty cycle, and a first start is given 3.5% of an hour's allowance.
EARNED_SHARE = 0.88
GIFT_S = 0.035 * 3600


class Air:
    def __init__(self, fleet: Fleet, recorder: Recorder, seed: int) -> None:
        self._modem = MODEMS[fleet.kit.radio]
        self._recorder = recorder
        self._chance = random.Random(f"{seed}-air")
        self._lock = threading.Lock()
        self._lines: dict[int, socket.socket] = {}
        self._listeners: dict[int, set[int]] = {}
        """For each modem's latest frame, those at which nothing has spoilt it."""
        self._ends = dict.fromkeys(NODES, 0.0)
        for node in NODES:
            server = socket.create_server(fleet.modem_address(node))
            threading.Thread(target=self._serve, args=(node, server), daemon=True).start()

    def _serve(self, node: int, server: socket.socket) -> None:
        while True:
            with server.accept()[0] as line, suppress(OSError):
                line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._lines[node], rest = line, b""
                while more := line.recv(4096):
                    *frames, rest = (rest + more).split(END)
                    for frame in filter(None, frames):
                        self._send(node, frame)

    def _send(self, node: int, frame: bytes) -> None:
        size = len(frame) - frame.count(ESCAPE) - 1
        airtime_s = self._modem.overhead_us / 1e6 + 8 * size / self._modem.rate_bps
        while wait_s := self._begin(node, airtime_s):
            time.sleep(wait_s)
        if self._modem.duty_cycle:
            self._recorder.note("frame", node, airtime_s=airtime_s)
        time.sleep(max(0, self._ends[node] - now()))
        for listener in list(self._listeners[node]):
            if self._chance.random() > LOSS:
                with suppress(KeyError, OSError):
                    self._lines[listener].send(END + frame + END, socket.MSG_DONTWAIT)

    def _begin(self, node: int, airtime_s: float) -> float:
        """Takes the channel, or says how long it stays busy."""
        with self._lock:
            at, near = now(), set(neighbours(node))
            if (wait_s := max(self._ends[each] for each in near) - at) > 0:
                return wait_s
            self._listeners[node] = set(near)
            for other in NODES:
                if other != node and self._ends[other] > at:
                    self._listeners[other] -= near
                    self._listeners[node] -= set(neighbours(other))
            self._ends[node] = at + airtime_s
            return 0


def duty_cycle_holds(history: History) -> Findings:
    """A modem with a duty cycle sends no more than it has earned, through restarts and lost disks."""
    spent_s = dict.fromkeys(NODES, 0.0)
    for frame in history.of("frame"):
        node, kit = frame["node"], history.of("kit")[0]
        spent_s[node] += frame["airtime_s"]
        # A successor is another machine, with a first start of its own.
        gifts = 1 + sum(each.what == "replace" for each in history.faults.on(node, 0, frame["t"]))
        if spent_s[node] > MODEMS[kit["radio"]].duty_cycle * (EARNED_SHARE * (frame["t"] - kit["t"]) + gifts * GIFT_S):
            yield "over its duty cycle", frame
