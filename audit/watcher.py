"""Watches one node's inbox or reports, beside their owner."""

import time

from .application import Application
from .client import Client

# It lags, so that the node has to keep for it what the owner has acknowledged.
PAUSE_S = 1


class Watcher:
    def __init__(self, application: Application, log: str) -> None:
        self._application = application
        self._log = log
        self._vantage: str | None = None

    def watch(self, client: Client) -> None:
        self._application.upgraded.wait()
        view = client.page(f"{self._log}/watch", self._vantage, max=10_000)
        self._application.note(
            "watched",
            log=self._log,
            asked=view["asked"],
            items=[
                (item["id"], item.get("outcome") or item["kind"]) for item in view["items"] if not item.get("in_doubt")
            ],
            missed=view["missed"],
            lost_track=view["lost_track"],
        )
        self._vantage = view["next"]
        time.sleep(PAUSE_S)
