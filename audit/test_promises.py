"""Plants one fault at a time in a faultless record, and sees that it is caught."""

import unittest

from .client import Json
from .fleet import NODES
from .history import History
from .promises import CHECKS

POST, SENSOR = 1, 7
IDLE: Json = {
    "in_doubt": 0,
    "tasks_behind_a_gap": 0,
    "inbox_unread": 0,
    "reports_unread": 0,
    "owed": [],
}


def event(t: float, kind: str, node: int, **details: object) -> Json:
    return {"t": t, "event": kind, "node": node} | details


def sent(t: float, name: str, kind: str, lifetime_s: int = 3600) -> list[Json]:
    source, to = (POST, SENSOR) if kind == "task" else (SENSOR, POST)
    offer = event(t, "offered", source, key=name, to=to, lifetime_s=lifetime_s)
    return [
        offer | {"class": kind, "receipt": False, "digest": name, "books": True},
        event(t, "accepted", source, key=name, id=name, tried=t),
    ]


def delivered(t: float, name: str) -> Json:
    source, to = (SENSOR, POST) if name == "reading" else (POST, SENSOR)
    return event(t, "delivered", to, id=name, source=source, digest=name, asked=t)


def report(t: float, name: str, outcome: str) -> Json:
    return event(t, "report", POST, id=name, outcome=outcome, text=None)


def fault(what: str, node: int, start: float, end: float) -> Json:
    return event(end, "fault", node, what=what, start=start)


def released(named: float, t: float) -> list[Json]:
    steps = (named, "named"), (t, "released"), (t, "cancel")
    return [event(at, step, POST, id="first") for at, step in steps]


def view(t: float, log: str, items: list[tuple[str, str]]) -> Json:
    return event(t, "watched", POST, log=log, items=items, asked=t, missed=0, lost_track=False)


READING = delivered(5, "reading")
OVERDUE = report(12, "short", "overdue")
SKIPPED = event(15, "skipped", SENSOR, id="short")
EXPIRED = report(20, "short", "expired")
FIRST = delivered(16, "first")
SECOND = delivered(17, "second")
RECEIPT = report(30, "first", "delivered")
FAULTLESS = [
    *sent(1, "reading", "reading"),
    *sent(2, "short", "task", lifetime_s=10),
    *sent(3, "first", "task"),
    *sent(4, "second", "task"),
    *(READING, OVERDUE, SKIPPED, EXPIRED, FIRST, SECOND, RECEIPT),
    report(30, "second", "delivered"),
    *(event(300, "status", node, status=IDLE) for node in NODES),
]


def findings(add: list[Json], remove: list[Json]) -> set[str]:
    events = [each for each in FAULTLESS if each not in remove] + add
    history = History(sorted(events, key=lambda each: each["t"]))
    return {what for check in CHECKS for what, _ in check(history)}


class Checks(unittest.TestCase):
    def test_a_faultless_record_passes(self) -> None:
        self.assertEqual(findings([], []), set())

    def test_each_planted_fault_is_caught(self) -> None:
        again = event(6, "accepted", SENSOR, key="reading", id="other", tried=6)
        full = event(9, "refused", SENSOR, cause="store_full", retry=True)
        planted: dict[str, tuple[list[Json], list[Json]]] = {
            "never delivered": ([], [READING]),
            "delivered twice": ([READING | {"t": 9}], []),
            "wrong bytes": ([READING | {"digest": "other"}], [READING]),
            "wrong destination or source": ([READING | {"node": 2}], [READING]),
            "delivered but never accepted": ([delivered(9, "other")], []),
            "two ids for one key": ([again], []),
            "one id for two keys": ([again | {"key": "short", "id": "first"}], []),
            "never accepted": (sent(9, "other", "reading")[:1], []),
            "store over its cap": ([event(9, "size", 12, bytes=128_001)], []),
            "receipt before delivery": ([RECEIPT | {"t": 9}], [RECEIPT]),
            "delivered, and reported expired": ([delivered(9, "short")], [SKIPPED]),
            "expired early": ([SKIPPED | {"t": 9}], [SKIPPED]),
            "cancellation confirmed before it was read": (
                [event(4, "cancel", POST, id="short"), EXPIRED | {"t": 6}],
                [OVERDUE, EXPIRED],
            ),
            "overdue early": ([OVERDUE | {"t": 9}], [OVERDUE]),
            "overdue raised late": ([], [OVERDUE]),
            "in doubt, with no disk lost": ([report(9, "first", "in_doubt")], []),
            "overdue after a final report": ([OVERDUE | {"t": 25}], []),
            "in doubt after a final report": ([report(35, "first", "in_doubt")], []),
            "no final expiry report": ([], [EXPIRED]),
            "no receipt": ([], [RECEIPT]),
            "result never reported": ([event(18, "finished", SENSOR, id="first")], []),
            "ran after a later task": ([FIRST | {"t": 18}], [FIRST]),
            "passed over with no expiry report": ([], [SKIPPED]),
            "handed over after its lifetime": ([delivered(13, "short")], [SKIPPED]),
            "late on a connected path": ([READING | {"t": 92}], [READING]),
            "refused on a connected path": (
                [sent(9, "other", "reading")[0], sent(92, "other", "reading")[1]],
                [],
            ),
            "word of a message that was never accepted": (
                [report(9, "other", "expired")],
                [],
            ),
            "word of another node's message": ([RECEIPT | {"node": 2}], [RECEIPT]),
            "delivered, and skipped": ([delivered(9, "short")], []),
            "late receipt on a connected path": ([RECEIPT | {"t": 92}], [RECEIPT]),
            "a large store called itself full": ([full], []),
            "a disk with room was called full": ([full | {"cause": "disk_full"}], []),
            "accepted out of turn": (
                [sent(0.5, "other", "reading")[0], sent(9, "other", "reading")[1]],
                [],
            ),
            "doubt never settled": (
                [report(4, "reading", "in_doubt") | {"node": SENSOR}],
                [],
            ),
            "exited": ([event(9, "exited", 3, code=101)], []),
        }
        for what, (add, remove) in planted.items():
            with self.subTest(what):
                self.assertIn(what, findings(add, remove))

    def test_a_lost_disk_excuses_only_what_had_no_time_for_a_second_copy(self) -> None:
        self.assertEqual(findings([fault("wipe", SENSOR, 32, 33)], [READING]), set())
        late_wipe = findings([fault("wipe", SENSOR, 34, 35)], [READING])
        self.assertIn("never delivered", late_wipe)

    def test_only_a_loss_before_the_report_excuses_a_doubt(self) -> None:
        doubt = report(9, "first", "in_doubt")
        self.assertEqual(findings([doubt, fault("wipe", SENSOR, 5, 6)], []), set())
        later = findings([doubt, fault("wipe", SENSOR, 40, 41)], [])
        self.assertEqual(later, {"in doubt, with no disk lost"})

    def test_an_issuers_lost_disk_excuses_a_doubt_only_at_a_device_that_has_had_its_errand(self) -> None:
        doubt, loss = report(20, "short", "in_doubt"), fault("wipe", POST, 16, 17)
        errand = event(0, "order", POST, key="task", members=[SENSOR], digest="task", after="file")
        file = event(0, "order", POST, key="file", members=[SENSOR], digest="file")
        finding = "in doubt, with no disk lost"
        self.assertNotIn(finding, findings([doubt, loss, file, errand], [EXPIRED]))
        for record in [loss, file], [file, errand], [loss, file, errand | {"members": [SENSOR + 1]}]:
            self.assertIn(finding, findings([doubt, *record], [EXPIRED]))

    def test_no_loss_excuses_a_doubt_after_a_final_report(self) -> None:
        doubt = report(50, "first", "in_doubt")
        losses = [
            fault("rollback", POST, 40, 41) | {"since": 5},
            fault("wipe", SENSOR, 40, 41),
        ]
        self.assertEqual(findings([doubt, *losses], []), {"in doubt after a final report"})
        for loss in losses:
            self.assertIn("in doubt after a final report", findings([doubt, loss], []))

    def test_only_an_outage_that_cuts_every_path_excuses_a_delay(self) -> None:
        late = READING | {"t": 92}
        self.assertEqual(findings([late, fault("kill", 3, 40, 41)], [READING]), set())
        detour = findings([late, fault("kill", 8, 40, 41)], [READING])
        self.assertEqual(detour, {"late on a connected path"})

    def test_no_lost_disk_excuses_a_second_id_or_a_second_delivery(self) -> None:
        retry = event(42, "accepted", POST, key="second", id="second", tried=42)
        losses = [fault("wipe", POST, 40, 41), fault("wipe", SENSOR, 20, 21)]
        self.assertEqual(findings([*losses, retry], []), set())
        twice = findings([*losses, retry, SECOND | {"t": 43}], [])
        self.assertIn("delivered twice", twice)
        renamed = findings([*losses, retry | {"id": "other"}], [])
        self.assertIn("two ids for one key", renamed)
        taken = event(42, "misuse", POST, due="wrong_booking", cause=None, retry=False)
        self.assertEqual(findings([*losses, taken], []), {"not refused as wrong_booking"})

    def test_only_a_later_retry_that_has_run_excuses_an_early_end(self) -> None:
        earlier, later = "flow-1", "flow-2"
        given_up = [
            *sent(50, earlier, "task"),
            *sent(51, later, "task"),
            fault("wipe", POST, 52, 53),
            event(54, "accepted", POST, key=later, id=later, tried=54),
            event(55, "accepted", POST, key=earlier, id=earlier, tried=55),
            event(56, "skipped", SENSOR, id=earlier),
            report(57, earlier, "expired"),
        ]
        self.assertNotIn("expired early", findings([*given_up, delivered(56, later)], []))
        self.assertIn("expired early", findings(given_up, []))

    def test_no_task_passes_one_that_is_in_doubt(self) -> None:
        doubt = [
            fault("wipe", SENSOR, 5, 6),
            report(9, "first", "in_doubt"),
            event(25, "skipped", SENSOR, id="first"),
            report(26, "first", "expired"),
        ]
        self.assertLessEqual(
            {"passed over with no expiry report", "expired early"},
            findings(doubt, [FIRST, RECEIPT]),
        )

    def test_a_task_in_doubt_is_named_and_the_next_runs_once_it_is_cancelled(
        self,
    ) -> None:
        def skipped(t: float, *more: Json) -> set[str]:
            doubt = [
                fault("wipe", SENSOR, 5, 6),
                event(8, "neglected", SENSOR, id="first"),
                report(9, "first", "in_doubt"),
            ]
            skip = event(t, "skipped", SENSOR, id="first")
            later = [delivered(t + 1, "second"), report(t + 2, "second", "delivered")]
            gone = [FIRST, RECEIPT, SECOND, report(30, "second", "delivered")]
            return findings([*doubt, skip, *later, *more], gone)

        self.assertIn("expired early", skipped(70))
        self.assertEqual(skipped(148, *released(20, 120)), set())
        late = skipped(155, *released(20, 120))
        self.assertEqual(late, {"late on a connected path"})
        unnamed = skipped(148, *released(100, 120))
        self.assertEqual(unnamed, {"a blocker was not named"})

    def test_an_issuers_lost_disk_closes_a_task_only_when_a_newer_one_runs(
        self,
    ) -> None:
        closed = [event(16, "skipped", SENSOR, id="first")]
        before, after = fault("wipe", POST, 3.2, 3.8), fault("wipe", POST, 5, 6)
        self.assertEqual(findings([*closed, before], [FIRST, RECEIPT]), set())
        self.assertIn("expired early", findings([*closed, after], [FIRST, RECEIPT]))

    def test_a_device_may_call_a_task_skipped_only_while_it_has_forgotten_it(
        self,
    ) -> None:
        ran = [delivered(3, "short"), report(4, "short", "delivered")]
        forgot = [*ran, fault("wipe", SENSOR, 5, 6)]
        self.assertEqual(findings(forgot, [OVERDUE, EXPIRED]), set())
        told = event(7, "settled", SENSOR, had=["short"], lacks=[])
        self.assertEqual(findings([*forgot, told], [OVERDUE, EXPIRED]), {"delivered, and skipped"})

    def test_an_old_disk_that_still_has_the_task_excuses_no_receipt(self) -> None:
        rollback = fault("rollback", POST, 40, 41)
        self.assertEqual(findings([rollback | {"since": 2.5}], [RECEIPT]), set())
        self.assertEqual(findings([rollback | {"since": 5}], [RECEIPT]), {"no receipt"})

    def test_what_was_served_ends_in_doubt_and_nothing_else_does(self) -> None:
        glimpse = event(3, "glimpsed", SENSOR, id="short")
        doubt = report(20, "short", "in_doubt")
        self.assertEqual(findings([glimpse], []), {"served, and reported expired"})
        self.assertEqual(findings([glimpse, doubt], [EXPIRED]), set())
        self.assertEqual(findings([fault("kill", SENSOR, 5, 6), doubt], [EXPIRED]), set())
        too_late = findings([fault("kill", SENSOR, 14.5, 14.9), doubt], [EXPIRED])
        self.assertIn("in doubt, with no disk lost", too_late)

    def test_only_the_applications_word_lets_a_restored_disk_expire_what_it_has_served(self) -> None:
        served = [event(3, "glimpsed", SENSOR, id="short"), fault("rollback", SENSOR, 9, 10) | {"since": 8}]
        self.assertIn("served, and reported expired", findings(served, []))
        self.assertIn("served, and reported expired", findings([*served, event(7, "recorded", SENSOR)], []))
        self.assertNotIn("served, and reported expired", findings([*served, event(11, "recorded", SENSOR)], []))

    def test_no_crash_excuses_a_task_that_starts_late(self) -> None:
        late = [fault("kill", SENSOR, 5, 14), delivered(15, "short")]
        self.assertIn("handed over after its lifetime", findings(late, [SKIPPED]))

    def test_a_task_that_was_settled_in_time_is_not_skipped(self) -> None:
        skip = [fault("wipe", SENSOR, 5, 6), event(70, "skipped", SENSOR, id="first")]
        by_id = event(8, "settled", SENSOR, had=[], lacks=["first"])
        for settling in by_id, event(8, "recorded", SENSOR):
            self.assertIn("expired early", findings([*skip, settling], [FIRST, RECEIPT]))

    def test_only_an_unsettled_loss_excuses_a_task_that_must_be_cancelled(self) -> None:
        needless = "a task had to be cancelled for no reason"
        skip = [*released(20, 120), event(121, "skipped", SENSOR, id="first")]
        wipe = fault("wipe", SENSOR, 5, 6)
        lacks = event(8, "settled", SENSOR, had=[], lacks=["first"])
        self.assertIn(needless, findings(skip, [FIRST, RECEIPT]))
        self.assertNotIn(needless, findings([*skip, wipe], [FIRST, RECEIPT]))
        self.assertIn(needless, findings([*skip, wipe, lacks], [FIRST, RECEIPT]))
        for what, is_excused in ("kill", False), ("pause", False), ("wipe", True):
            record = [*skip, wipe, lacks, fault(what, POST, 10, 12)]
            found = findings(record, [FIRST, RECEIPT])
            self.assertEqual(needless not in found, is_excused, what)

    def test_the_best_post_is_one_in_reach(self) -> None:
        def choosing(post: int, at: float) -> set[str]:
            offer, accepted = sent(at, f"{SENSOR}-{post}-reading-0-0", "reading")
            events = [offer | {"to": "best_post"}, accepted, fault("kill", 2, 40, 200)]
            return {each for each in findings(events, []) if "best post" in each}

        self.assertEqual(choosing(1, 110) | choosing(2, 90), set())
        self.assertEqual(choosing(2, 110), {"the best post was out of reach"})
        self.assertEqual(choosing(3, 110), {"the best post is no post"})

    def test_a_group_is_whole_and_each_member_has_its_file_by_name(self) -> None:
        def part(member: int) -> list[Json]:
            name = f"file-{member}"
            offer, accepted = sent(40, name, "task")
            return [
                offer | {"class": "bulk", "to": member, "group": "file", "name": "v2.bin", "receipt": True},
                accepted | {"repeat": False},
                delivered(41, name) | {"node": member, "name": "v2.bin"},
                report(42, name, "delivered"),
            ]

        offer, accepted, arrival, receipt = part(8)

        def found(*events: Json) -> set[str]:
            return findings([*part(7), offer, *events], [])

        self.assertEqual(found(accepted, arrival, receipt), set())
        self.assertEqual(found(accepted | {"repeat": True}, arrival, receipt), {"a group was accepted in part"})
        self.assertEqual(found(), {"never accepted"})
        self.assertEqual(found(accepted, arrival), {"no receipt"})
        self.assertLessEqual({"never delivered", "receipt before delivery"}, found(accepted, receipt))
        upgrade = fault("upgrade", 8, 50, 51)
        self.assertEqual(found(accepted, arrival | {"name": None}, receipt), {"wrong name"})
        self.assertEqual(found(accepted, arrival | {"name": None}, receipt, upgrade), set())
        self.assertEqual(found(accepted, arrival | {"name": "v1.bin"}, receipt, upgrade), {"wrong name"})

    def test_a_message_for_any_post_may_reach_both_but_each_only_once(self) -> None:
        offer, accepted = sent(40, "roaming", "reading")
        first = event(41, "delivered", 1, id="roaming", source=SENSOR, digest="roaming", asked=41)
        receipt = report(42, "roaming", "delivered") | {"node": SENSOR}

        def found(*events: Json) -> set[str]:
            return findings([offer | {"to": "any_post", "receipt": True}, accepted, *events], [])

        self.assertEqual(found(first, first | {"node": 2}, receipt), set())
        self.assertEqual(found(first, first | {"t": 43}, receipt), {"delivered twice"})
        self.assertEqual(found(first | {"node": 3}, receipt), {"wrong destination or source"})
        self.assertEqual(found(first), {"no word from the posts"})
        self.assertEqual(found(receipt), {"reached no post", "receipt before any post had it"})
        self.assertEqual(found(first | {"t": 92}, receipt | {"t": 93}), {"late at every post"})
        skip = event(43, "skipped", 2, id="roaming")
        self.assertEqual(found(first, receipt, skip), set())
        for early in skip | {"t": 40.5}, skip | {"node": 1}:
            self.assertEqual(found(first, receipt, early), {"ended early, for any post"})
        expired = found(first, receipt | {"outcome": "expired"})
        self.assertEqual(expired, {"at a post, and reported expired", "ended early, for any post"})

    def test_a_watcher_sees_each_entry_or_is_told(self) -> None:
        def watching(items: list[str], missed: int = 0) -> set[str]:
            views = [
                view(1.5, "inbox", []),
                view(50, "inbox", [(it, "message") for it in items]),
            ]
            return findings([views[0], views[1] | {"missed": missed}], [])

        self.assertEqual(watching(["reading"]), set())
        self.assertEqual(watching([], missed=1), set())
        self.assertEqual(watching([]), {"missed in silence"})
        self.assertEqual(watching(["reading"] * 2), {"watched twice"})

    def test_a_lost_disk_excuses_only_a_report_that_had_no_time_to_be_lodged(
        self,
    ) -> None:
        seen = view(20, "reports", [("first", "delivered")])
        early = findings([seen, fault("wipe", POST, 41, 42)], [RECEIPT])
        late = findings([seen, fault("wipe", POST, 43, 44)], [RECEIPT])
        self.assertEqual((early, late), (set(), {"an unread report was lost"}))
