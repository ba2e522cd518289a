# A full device kept room for a task that had expired

**Found by** the fault search, seed 851009054.

**How it showed.** A device that was 80% full of its own readings refused a task of 5 kB for good, and so the task after it too.

**Cause.** A task is taken only with room for the largest earlier one that it waits for. That one had expired, and its issuer had lost the disk that knew of it.
The device learns of its end only from the task that it refused.

**Fix.** No room is kept for an earlier task whose lifetime is over.

**Test.** `a_full_device_keeps_no_room_for_a_task_that_has_expired` in `crates/lab/tests/promises/full_stores/passing_over.rs`.

**Cost.** None.

**Still open.** In seed 850009584 the earlier task is alive, and only part of it survived its issuer's rollback. The later one is refused for room, so nothing names the blocker.
