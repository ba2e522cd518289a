"""Plants faults for the checks on orders, secrecy, posts that burn, duty cycles and sleep."""

import unittest

from .client import Json
from .fleet import SENSORS
from .history import History
from .test_promises import FAULTLESS, POST, READING, SENSOR, delivered, event, fault, findings, report, sent
from .verdict import Verdict, weigh


def shown(t: float, key: str, state: str) -> Json:
    return event(t, "order_shown", POST, key=key, member=SENSOR, state=state, as_id=key)


def for_any_post(t: float, lifetime_s: int = 3600) -> list[Json]:
    offer, accepted = sent(t, "roaming", "reading", lifetime_s)
    return [offer | {"to": "any_post"}, accepted]


def at_post(t: float) -> Json:
    return event(t, "delivered", POST, id="roaming", source=SENSOR, digest="roaming", asked=t)


class Features(unittest.TestCase):
    def test_each_fault_in_an_order_is_caught(self) -> None:
        file, task, done = delivered(41, "file"), delivered(43, "task"), shown(44, "task", "done")
        record = [
            event(40, "order", POST, key="file", members=[SENSOR], digest="file"),
            event(40, "order", POST, key="task", members=[SENSOR], digest="task", after="file"),
            *(shown(40, "task", "held"), file, shown(42, "file", "delivered"), task, done),
        ]
        self.assertEqual(findings(record, []), set())
        planted: list[tuple[str, list[Json], list[Json]]] = [
            ("a task came before its file", [task | {"t": 40.5}], [task]),
            ("an order came twice", [task | {"id": "other"}, fault("rollback", POST, 45, 46)], []),
            ("an order showed a false state", [shown(42, "task", "delivered")], []),
            ("an order showed a false state", [shown(42, "task", "expired")], []),
            ("an order never came", [shown(44, "task", "expired")], [task, done]),
            ("an order is still on its way", [], [task, done]),
            ("an order showed no outcome", [], [done]),
            ("an order was refused or forgotten", [event(50, "order_forgotten", POST, key="task")], []),
            ("delivered but never accepted", [task | {"node": 8}], []),
            ("delivered but never accepted", [file | {"digest": "spoilt"}], [file]),
        ]
        for what, add, remove in planted:
            with self.subTest(what):
                self.assertIn(what, findings([each for each in record if each not in remove] + add, []))

    def test_only_its_ends_may_have_a_body_on_their_disks(self) -> None:
        def found(kind: str, node: int, *more: Json) -> set[str]:
            offer, accepted = sent(40, "secret", kind)
            search = event(1, "searching", 0), event(41, "legible", node, sample="ab")
            record = [offer | {"sample": "ab"}, accepted, *search, *more]
            return findings(record, []) & {"legible on a relay's disk", "the search of the disks is blind"}

        self.assertEqual(found("alert", 3), set())
        self.assertEqual(found("reading", POST), {"the search of the disks is blind"})
        for kind in "reading", "task", "bulk":
            self.assertIn("legible on a relay's disk", found(kind, 3))
        self.assertIn("legible on a relay's disk", found("task", 3, fault("upgrade", SENSOR, 1.2, 1.5)))
        self.assertNotIn("legible on a relay's disk", found("task", 3, fault("upgrade", SENSOR, 35, 36)))

    def test_a_burnt_post_excuses_only_a_minute(self) -> None:
        burnt = [fault("wipe", 2, 40, 250), *for_any_post(50)]
        self.assertEqual(findings([*burnt, at_post(129)], []), set())
        self.assertEqual(findings([*burnt, at_post(131)], []), {"late at every post"})

    def test_reports_and_lifetimes_hold_for_any_post_too(self) -> None:
        doubt, receipt = (report(42, "roaming", each) | {"node": SENSOR} for each in ("in_doubt", "delivered"))
        record = [*for_any_post(40), at_post(41), doubt]
        self.assertEqual(findings(record, []), {"in doubt, with no disk lost"})
        record.append(fault("wipe", 2, 38, 39))
        self.assertEqual(findings(record, []), set())
        self.assertEqual(findings([receipt, *record], []), {"in doubt after a final report"})
        self.assertEqual(findings([*for_any_post(40, 8), at_post(49)], []), {"handed over after its lifetime"})

    def test_a_restart_earns_no_airtime(self) -> None:
        start = [event(0, "kit", 0, radio="lora", sleeps=False), fault("kill", 9, 50, 51)]
        frame = event(100, "frame", 9, airtime_s=1)
        self.assertEqual(findings(start + [frame] * 21, []), set())
        self.assertEqual(findings(start + [frame] * 22, []), {"over its duty cycle"})

    def test_every_sleeper_must_have_slept(self) -> None:
        kit = event(0, "kit", 0, radio="ip", sleeps=True)
        naps = [event(100, "slept", node, total_s=5) for node in SENSORS]
        self.assertEqual(findings([kit, *naps], []), set())
        self.assertEqual(findings([kit, *naps[1:]], []), {"never slept"})

    def test_a_missing_message_is_lost_unless_a_node_still_holds_it(self) -> None:
        missing = [each for each in FAULTLESS if each != READING]
        lost, held = (
            History(each).by_id["reading"] for each in (missing, [*missing, event(300, "held", 3, id="reading")])
        )
        self.assertEqual(weigh("never delivered", lost), Verdict.BROKEN)
        self.assertEqual(weigh("never delivered", held), Verdict.UNFINISHED)
        self.assertEqual(weigh("wrong bytes", held), Verdict.BROKEN)
