"""What the threads of one node's application share. None of them filters duplicates."""

import random
import threading
import time
from collections.abc import Callable

from .client import Client, Json, NoAnswer, Refused
from .fleet import SENSORS, Fleet
from .record import Recorder

RETRY_S = 0.5


class Application:
    def __init__(self, node: int, fleet: Fleet, recorder: Recorder, seed: int) -> None:
        self.node = node
        self.seed = seed
        self.awake = threading.Event()
        self.reads_reports = threading.Event()
        self.upgraded = threading.Event()
        """0.2.0 has no bookings, owners or watchers, and does not bear rudeness."""
        self.is_varied = fleet.kit.is_varied
        self.ended: set[str] = set()
        self.unreported_tasks: list[str] = []
        self.turns = {sensor: threading.Lock() for sensor in SENSORS}
        """Held while a sensor is sent a task, so that the record has its tasks in the order of their issue."""
        self._fleet = fleet
        self._recorder = recorder
        self.awake.set()
        self.reads_reports.set()

    def client(self) -> Client:
        return self._fleet.client(self.node)

    def chance(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed}-{self.node}-{purpose}")

    def note(self, event: str, /, **details: object) -> None:
        self._recorder.note(event, self.node, **details)

    def keep_calling(self, call: Callable[[Client], None]) -> None:
        client = self.client()
        while self.awake.wait():
            try:
                call(client)
            except NoAnswer:
                time.sleep(RETRY_S)
            except Refused as refusal:
                self.note("call_refused", call=call.__name__, **refusal.problem)
                time.sleep(RETRY_S)

    def note_misuse(self, due: str, result: Json) -> None:
        """Notes the answer to a call that must be refused as `due`."""
        problem = result.get("refused", {"cause": None, "retry": False})
        self.note("misuse", due=due, cause=problem["cause"], retry=problem["retry"])
