# A stale task was counted as held behind a gap

**Found by** the fault search, seed 450000055, run by the developer of the fixes for damage, a model.

**Showed as** `tasks_behind_a_gap` staying at 1 with no task named as blocking, after a jump of the issuer's clock and two restored disks.

**Cause.** `status` counted every task that had no entry, also one that was withheld because it might be stale, or that was only partly there.

**Fix.** It counts only whole tasks that are in time.

**Test.** `found::a_task_that_may_be_stale_is_not_counted_as_behind_a_gap`.

**Cost.** None.
