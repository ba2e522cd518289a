"""A post's orders: a file for a group, and a task that waits for that file (docs/groups.md)."""

import base64
import threading
import time
from contextlib import suppress
from itertools import count

from .application import RETRY_S, Application
from .bodies import Bodies
from .client import Client, Json, NoAnswer, Refused
from .fleet import SENSORS
from .record import digest
from .sender import LONG_LIFE_S

FILE_BYTES = 5_000
LOOK_EVERY_S = 1


class Commander:
    def __init__(self, application: Application, every_s: float) -> None:
        self._application = application
        self._every_s = every_s
        self._client = application.client()
        self._chance = application.chance("orders")
        self._bodies = Bodies(self._chance)
        self._keys: list[str] = []
        self._shown: dict[tuple[str, int], Json] = {}

    def give_orders(self, stop: threading.Event) -> None:
        chance = self._chance
        self._application.upgraded.wait()
        for number in count():
            if stop.wait(chance.uniform(0.2, 1.8) * self._every_s):
                return
            members = sorted(chance.sample(SENSORS, chance.randint(2, len(SENSORS))))
            file, task = (f"{what}-{self._application.node}-{number}" for what in ("file", "task"))
            self._give(members, self._bodies.make("bulk", FILE_BYTES), {"key": file, "file": "v2.bin"})
            self._give(members, self._bodies.make("task", 60), {"key": task, "after": file})
            if chance.random() < 0.25:
                key, member = chance.choice([file, task]), chance.choice(members)
                self._application.note("order_cancelled", key=key, member=member)
                with suppress(NoAnswer, Refused):
                    self._note(self._client.cancel_order(key, member))

    def follow_orders(self, client: Client) -> None:
        time.sleep(LOOK_EVERY_S)
        for key in list(self._keys):
            try:
                self._note(client.order(key))
            except Refused as refusal:
                if refusal.problem["retry"]:
                    raise
                self._application.note("order_forgotten", key=key)
                self._keys.remove(key)

    def _give(self, members: list[int], body: bytes, order: Json) -> None:
        note = self._application.note
        note("order", **order, members=members, digest=digest(body))
        order = order | {"group": ",".join(map(str, members)), "lifetime_s": LONG_LIFE_S}
        order["base64"] = base64.b64encode(body).decode()
        while True:
            try:
                order |= self._client.book_order(order)
                view = self._client.give_order(order)
            except NoAnswer:
                pass
            except Refused as refusal:
                if not refusal.problem["retry"]:
                    return note("order_refused", key=order["key"], **refusal.problem)
            else:
                self._note(view)
                refused = {str(each["node"]): each["refused"] for each in view["members"] if "refused" in each}
                lapsed = {node for node, why in refused.items() if why["cause"] == "booking_lapsed"}
                order["bookings"] = [each for each in order["bookings"] if each.split("-")[1] not in lapsed]
                if not lapsed and not any(why["retry"] for why in refused.values()):
                    return self._keys.append(order["key"])
            time.sleep(RETRY_S)

    def _note(self, view: Json) -> None:
        for member in view["members"]:
            shown = {"key": view["key"], "member": member["node"], "state": member["state"], "as_id": member["id"]}
            if self._shown.get((view["key"], member["node"])) != shown:
                self._shown[view["key"], member["node"]] = shown
                self._application.note("order_shown", **shown)
