# One damaged reading withheld `expired` from later ones

**Found by** the tester of the fixes to stores, a model. The fix of mixed-outcomes-stop-a-flow caused it, at the default cap.

**How it showed.** Behind a damaged reading were 6,000 live and 6,000 expired ones, by turns. 1,904 got no `expired`.

**Cause.** The damaged reading holds the flow's floor down for its lifetime. Expiries could take 4,096 ranges above the floor, though the ledger as a whole is limited by its bytes, and holds far more.

**Fix.** Expiries may take a quarter of the ledger's bytes. That is about 65,000 ranges at the default cap, and 530 at 128 kB.

**Test.** `a_damaged_reading_withholds_no_report_of_later_ones` in `crates/lab/tests/promises/full_stores/holes.rs`.

**Cost.** In a small ledger, expiries take more of the room that live messages could use.

## A small destination

A destination of 128 kB still could not record thousands of alternating outcomes, so 1,400 of 3,000 live readings waited, and could expire. 0.3.0 has that too, also behind a reading that is too large for it.

**Fix.** The source's word of its floor now also names the long stretches above it whose outcomes it knows (`outbox/floors.rs`). The ledger keeps each as one closed range, and its notices repeat them, so a mirror that
comes later is released. A ledger always takes 256 ranges of expiries, since live readings could otherwise fill it before any stretch was whole. Tasks are left out: their order rests on each outcome.

**Test.** The one above, now also at 128 kB, and `thousands_of_outcomes_behind_an_oversize_reading_are_forgotten_and_stay_over`.

**Cost.** A new note, a trailing field and an optional field of notices. A relay of 0.3.0 does not read that field, so it keeps its copies of such a stretch until they expire. Such a ledger is never packed.
It can name about 60 stretches, and beyond those it fills as before.

**Rejected.** A bitmap would hold eight times as many outcomes, and then fail alike. Raising the floor past the damaged reading would lose it if a mirror still has it.
