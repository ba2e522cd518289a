# One damaged reading withheld `expired` from later ones

**Found by** the tester of the fixes to stores, a model. The fix of mixed-outcomes-stop-a-flow caused it, at the default cap.

**How it showed.** Behind a damaged reading were 6,000 live and 6,000 expired ones, by turns. 1,904 got no `expired`.

**Cause.** The damaged reading holds the flow's floor down for its lifetime. Expiries could take 4,096 ranges above the floor, though the ledger as a whole is limited by its bytes, and holds far more.

**Fix.** Expiries may take a quarter of the ledger's bytes. That is about 65,000 ranges at the default cap, and 530 at 128 kB.

**Test.** `a_damaged_reading_withholds_no_report_of_later_ones` in `crates/lab/tests/promises/full_stores/holes.rs`. It also passes without the fix, for a reason that was not found. Only the case on real processes was seen to fail before and pass after.

**Cost.** In a small ledger, expiries take more of the room that live messages could use.

**Still open.** A 128 kB destination cannot record thousands of alternating outcomes above a floor that stays down, so live readings wait too. 0.3.0 has that as well. The source would have to tell which ranges above its floor may be forgotten. That was not tried.
