"""Drives every node's application, then waits for the mesh to drain."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from itertools import repeat
from math import inf

from .application import Application
from .client import ANY_POST, BEST_POST, NoAnswer, Refused
from .commander import Commander
from .duty_officer import DutyOfficer
from .fleet import NODES, POSTS, SENSORS, SMALL_STORES, Fleet, Kit
from .history import History
from .owner import Owner
from .promises import CHECKS
from .record import Recorder, now
from .sender import ALL_POSTS, GROUP, Sender, Stream
from .watcher import Watcher

# The promised 60 s and 30 s, and the same again for the reports to come back.
DRAIN_LIMIT_S = 180


def streams_of(node: int, kit: Kit) -> list[Stream]:
    if kit.radio == "lora":
        return [replace(each, every_s=3 * each.every_s) for each in _light(node) if each.kind != "bulk"]
    if _is_light(kit):
        return _light(node)
    streams = _heavy(node)
    if kit.is_varied and node in SENSORS:
        file_bytes = 6_000 if node in SMALL_STORES else 60_000
        streams += [Stream(ANY_POST, "alert", 100, 5.0), Stream(ANY_POST, "bulk", file_bytes, 12.0)]
    return streams


def _is_light(kit: Kit) -> bool:
    return kit.sleeps or kit.radio != "ip"


def _light(node: int) -> list[Stream]:
    """What modems of 50 kbit/s carry with room for a backlog, and what leaves a sensor time to sleep."""
    if node in POSTS:
        return [
            *(Stream(to, "task", 60, 40.0) for to in SENSORS),
            Stream(GROUP, "task", 120, 25.0, among=SENSORS),
            Stream(GROUP, "bulk", 5_000, 70.0, among=SENSORS),
        ]
    if node not in SENSORS:
        return []
    return [
        Stream(POSTS[node % 2], "reading", 60, 10.0),
        Stream(ANY_POST, "reading", 60, 7.0),
        Stream(ANY_POST if node % 2 else ALL_POSTS, "alert", 40, 40.0),
        Stream(ANY_POST, "bulk", 3_000, 90.0),
    ]


def _heavy(node: int) -> list[Stream]:
    """About 135 readings and 15 tasks a second in all, with some alerts and files."""
    if node in POSTS:
        roomy = tuple(each for each in NODES if each not in (*POSTS, *SMALL_STORES))
        return [
            *(Stream(to, "task", 200, 1.0) for to in SENSORS),
            Stream(GROUP, "task", 200, 3.0, among=SENSORS),
            # Both files are long enough to spread as objects.
            Stream(GROUP, "bulk", 6_000, 8.0, among=SENSORS),
            Stream(GROUP, "bulk", 150_000, 12.0, among=roomy),
        ]
    if node not in SENSORS:
        return [Stream(SENSORS[node % len(SENSORS)], "reading", 300, 1.0)]
    streams = [
        Stream(POSTS[0], "reading", 300, 0.15),
        Stream(POSTS[1], "reading", 300, 0.6, batch=9),
        Stream(POSTS[node % 2], "alert", 100, 5.0, books=False),
        Stream(BEST_POST, "reading", 300, 1.0),
        Stream(ANY_POST, "reading", 300, 1.0),
        Stream(ALL_POSTS, "alert", 100, 5.0, books=node % 2 == 0),
        # Sensors are not issuers, so these must be refused.
        Stream(SENSORS[SENSORS.index(node) - 1], "task", 50, 20.0),
    ]
    if node not in SMALL_STORES:
        streams.append(Stream(POSTS[node % 2], "bulk", 150_000, 20.0))
    return streams


class Load:
    def __init__(self, fleet: Fleet, recorder: Recorder, seed: int) -> None:
        self.applications = {node: Application(node, fleet, recorder, seed) for node in NODES}
        self._clients = {node: fleet.client(node) for node in NODES}
        self._recorder = recorder
        self._kit = fleet.kit
        self._stop = threading.Event()

    def start(self, is_upgraded: bool = True) -> None:
        for node, application in self.applications.items():
            if is_upgraded:
                application.upgraded.set()
            owner = Owner(application)
            watches = [Watcher(application, log).watch for log in ("inbox", "reports")]
            for call in (
                owner.read_inbox,
                owner.read_reports,
                owner.finish_task,
                *watches,
            ):
                self.spawn(node, application.keep_calling, call)
            if node in POSTS:
                officer = DutyOfficer(application)
                self.spawn(node, application.keep_calling, officer.release_tasks)
            if node in POSTS and self._kit.is_varied and self._kit.radio != "lora":
                commander = Commander(application, 45 if _is_light(self._kit) else 6)
                self.spawn(node, commander.give_orders, self._stop)
                self.spawn(node, application.keep_calling, commander.follow_orders)
            for stream in streams_of(node, self._kit):
                self.spawn(node, Sender(application, stream).send, self._stop)

    def drain(self) -> None:
        """Stops sending, and listens until nothing is missing, twice in a row."""
        self._stop.set()
        limit = now() + DRAIN_LIMIT_S
        clean_looks = 0
        while clean_looks < 2 and now() < limit:
            time.sleep(5)
            for node, client in self._clients.items():
                with suppress(NoAnswer):
                    self._recorder.note("status", node, status=client.status())
            history = History(list(self._recorder.events))
            is_clean = not any(any(check(history)) for check in CHECKS)
            clean_looks = clean_looks + 1 if is_clean else 0
        missing = [story.id for story in history.by_id.values() if story.closed == inf]
        with ThreadPoolExecutor(len(NODES)) as pool:
            list(pool.map(self._note_held, NODES, repeat(missing if clean_looks < 2 else [])))

    def _note_held(self, node: int, ids: list[str]) -> None:
        """Tells what is only late from what is lost."""
        for name in ids:
            with suppress(NoAnswer, Refused):
                if self._clients[node].state(name) in ("accepted", "handed_on", "arrived", "in_doubt"):
                    self._recorder.note("held", node, id=name)

    def spawn(self, node: int, work: Callable[..., None], *arguments: object) -> None:
        def run() -> None:
            try:
                work(*arguments)
            except Exception as error:
                self._recorder.note("client_failed", node, error=repr(error))
                raise

        threading.Thread(target=run, daemon=True).start()
