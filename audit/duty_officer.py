"""Stands by a post, and cancels the tasks that its status has named for a while."""

import time

from .application import Application
from .client import Client, Refused
from .history import PATIENCE_S
from .record import now

LOOK_EVERY_S = 1


class DutyOfficer:
    def __init__(self, application: Application) -> None:
        self._note = application.note
        self._named_since: dict[str, float] = {}

    def release_tasks(self, client: Client) -> None:
        time.sleep(LOOK_EVERY_S)
        named = client.status()["blocking_tasks"]
        for name in set(named) - self._named_since.keys():
            self._note("named", id=name)
        self._named_since = {name: self._named_since.get(name, now()) for name in named}
        for name, since in self._named_since.items():
            if since + PATIENCE_S < now():
                self._named_since[name] = now()
                self._note("released", id=name)
                self._note("cancel", id=name)
                try:
                    client.cancel(name)
                except Refused:
                    # It may have run since the look.
                    if name in client.status()["blocking_tasks"]:
                        raise
