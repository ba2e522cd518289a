"""Reads and acknowledges one node's inbox and reports, in every way that docs/api.md allows."""

import time
from collections import Counter

from .application import RETRY_S, Application
from .client import Client, Json, NoAnswer, Refused
from .history import SLACK_S
from .record import digest, now
from .sender import SHORT_LIFE_S

SLOW_S = SHORT_LIFE_S + 2
RUDE_EVERY_S = 3
# How the application settles doubt: by its record, by id, or by id for all but tasks.
SETTLINGS = ("record", "hand", "neglect")


class Owner:
    def __init__(self, application: Application) -> None:
        self._application = application
        self._note = application.note
        self._chance = application.chance("owner")
        self._settling = SETTLINGS[(application.node + application.seed) % 3]
        # A program that was written for 0.2.0 gives no name.
        self._name: Json = {"reader": "audit"} if application.upgraded.is_set() else {}
        self._positions: dict[str, str] = {}
        self._had: set[str] = set()
        self._skipped: set[str] = set()
        self._may_repeat: set[str] = set()
        self._may_lapse: set[str] = set()
        self._listed: set[str] = set()
        self._last_tasks: dict[int, str] = {}
        self._polite_until = self._brisk_until = self._repeats_until = 0.0

    def read_inbox(self, client: Client) -> None:
        page = self._read(client, self._positions.get("inbox"))
        ids = {entry["id"] for entry in page["entries"]}
        if page["asked"] > self._repeats_until and not ids & self._may_repeat:
            # What has not come again has ended meanwhile, and is skipped only once the node is sure of its age.
            self._may_lapse |= self._may_repeat
            self._may_repeat.clear()
        handle = self._take_all
        if len(page["entries"]) > 0 and now() > self._polite_until and self._application.upgraded.is_set():
            manners = [self._take_part, self._take_one_by_one, self._take_and_restart]
            handle = self._chance.choices([*manners, self._take_slowly], [4, 2, 2, 1])[0]
            self._note("manner", name=handle.__name__.removeprefix("_take_"))
        try:
            handle(client, page)
        finally:
            if handle != self._take_all:
                self._polite_until = now() + self._chance.uniform(0, 2 * RUDE_EVERY_S)
        if self._settling != "record" or "wants_record" not in page:
            self._settle_by_id(client)

    def read_reports(self, client: Client) -> None:
        self._application.reads_reports.wait()
        page = client.page("reports", self._positions.get("reports"), **self._name)
        warnings = page.get("may_be_outdated", [])
        news = [it for it in warnings if it["id"] not in self._application.ended]
        for report in news + page["reports"]:
            text = (report.get("result") or {}).get("text")
            self._note("report", id=report["id"], outcome=report["outcome"], text=text)
            if report["outcome"] in ("delivered", "expired", "finished"):
                self._application.ended.add(report["id"])
        self._positions["reports"] = page["next"]

    def finish_task(self, client: Client) -> None:
        if not self._application.unreported_tasks:
            time.sleep(RETRY_S)
            return
        task = self._application.unreported_tasks.pop(0)
        client.finish(task, f"did {task}")
        self._note("finished", id=task)

    def _read(self, client: Client, position: str | None, **query: object) -> Json:
        page = client.page("inbox", position, **self._name, **query)
        if page.get("wants_record") and self._settling == "record":
            self._note("recorded")
            client.present(self._record())
        return page

    def _take_all(self, client: Client, page: Json) -> None:
        for entry in page["entries"]:
            self._take(client, entry, page["asked"])
        self._positions["inbox"] = page["next"]

    def _take_part(self, client: Client, page: Json) -> None:
        """Drops the rest of the page, or all of it. Then another reader tries its luck."""
        cut = self._chance.randrange(len(page["entries"]))
        self._glimpse(page["entries"][cut:])
        for entry in page["entries"][:cut]:
            self._take(client, entry, page["asked"])
        try:
            client.page("inbox", page["next"], reader="intruder", max=0, wait_s=0)
            self._application.note_misuse("not_owner", {})
        except Refused as refusal:
            self._application.note_misuse("not_owner", {"refused": refusal.problem})
        if self._chance.random() < 0.2:
            self._nap()

    def _take_one_by_one(self, client: Client, page: Json) -> None:
        self._glimpse(page["entries"])
        for entry in page["entries"]:
            self._take(client, entry, page["asked"])
            self._acknowledge(client, entry["next"])

    def _take_slowly(self, client: Client, page: Json) -> None:
        """Starts all, acknowledges the first, and outlasts the short lifetimes. Then it peeks."""
        self._take_all(client, page)
        first, *rest = page["entries"]
        if rest:
            self._acknowledge(client, first["next"])
        self._nap()
        peek = self._read(client, first["next"] if rest else page["from"], wait_s=0)
        ids = {entry["id"] for entry in page["entries"]}
        self._glimpse([each for each in peek["entries"] if each["id"] not in ids])
        last = page["entries"][-1]
        if last["kind"] == "message":
            body = client.body({"id": last["id"]})
            self._note("reread", id=last["id"], digest=digest(body))
        self._acknowledge(client, page["next"])

    def _take_and_restart(self, client: Client, page: Json) -> None:
        """Loses its position. Only what it had not acknowledged may come again."""
        self._take_all(client, page)
        unacknowledged = {entry["id"] for entry in page["entries"]}
        if self._chance.random() < 0.5:
            self._acknowledge(client, page["next"])
            unacknowledged.clear()
        again = self._read(client, None, wait_s=0)
        self._may_repeat |= unacknowledged
        self._repeats_until = now() + SLACK_S
        self._take_all(client, again)

    def _nap(self) -> None:
        """Outlasts the short lifetimes, unless it has lately done so."""
        if now() > self._brisk_until:
            self._note("nap", until=now() + SLOW_S)
            time.sleep(SLOW_S)
            self._brisk_until = now() + 3 * SLOW_S

    def _acknowledge(self, client: Client, position: str) -> None:
        self._read(client, position, max=0, wait_s=0)

    def _glimpse(self, entries: list[Json]) -> None:
        for entry in entries:
            if entry["kind"] == "message":
                self._note("glimpsed", id=entry["id"])

    def _take(self, client: Client, entry: Json, asked: float) -> None:
        name = entry["id"]
        if name in self._may_repeat or (name in self._may_lapse and entry["kind"] == "skipped"):
            self._may_repeat.discard(name)
            self._may_lapse.discard(name)
            self._note("again", id=name, kind=entry["kind"])
        elif entry["kind"] == "skipped":
            self._note("skipped", id=name)
            self._skipped.add(name)
        else:
            try:
                body = digest(client.body(entry))
            except (NoAnswer, Refused):
                self._glimpse([entry])
                raise
            source = entry["source"]
            self._note("delivered", id=name, source=source, digest=body, asked=asked, name=entry.get("name"))
            self._had.add(name)
            if entry["class"] == "task":
                self._application.unreported_tasks.append(name)
                parts = name.split("-")
                parts[3] = entry.get("later_start") or parts[3]
                self._last_tasks[source] = "-".join(parts)
        self._positions["inbox"] = entry["next"]

    def _record(self) -> Json:
        return {
            "covers_s": None,
            "had": _runs(self._had),
            "skipped": _runs(self._skipped - self._had),
            "last_tasks": list(self._last_tasks.values()),
        }

    def _settle_by_id(self, client: Client) -> None:
        doubts = client.doubts()
        if self._settling == "neglect":
            for name in set(doubts) - self._listed:
                if "-task-" in name:
                    self._note("neglected", id=name)
            self._listed = set(doubts)
            doubts = [each for each in doubts if "-task-" not in each]
        had = [each for each in doubts if each in self._had]
        lacks = [each for each in doubts if each not in self._had and each not in self._skipped]
        if had or lacks:
            self._note("settled", had=had, lacks=lacks)
            client.settle(had, lacks)


def _runs(ids: set[str]) -> dict[str, int]:
    """The first id of each run of consecutive ones, and the run's length."""
    runs: Counter[str] = Counter()
    first, follower = "", ("", 0)
    parts = (name.rsplit("-", 1) for name in ids)
    for flow, number in sorted((flow, int(number)) for flow, number in parts):
        if (flow, number) != follower:
            first = f"{flow}-{number}"
        runs[first] += 1
        follower = flow, number + 1
    return runs
