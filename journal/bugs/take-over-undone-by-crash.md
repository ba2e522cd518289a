# A take-over was answered before it was on disk

**Found by** the tester of order, doubt and clocks, a model.

**Showed as** the old owner back after a crash, on a slow disk.

**Cause.** The owner's note asked for a sync, but the page did not wait for it.

**Fix.** Neither log hands out a page until a change of owner is synced.

**Test.** `positions::a_take_over_that_was_answered_outlives_a_power_cut`.

**Cost.** One sync before a new owner's first page.
