# A retry passed an earlier task of its own flow

**Found by** the fault search, seed 120016314.

**Showed as** a retried task that ran while an earlier one from the same start was in doubt on the device, after both had lost a disk.

**Cause.** A device waited for unlisted tasks only of other starts, since a start lists all of its own. But a retry keeps the flow of its booking and is sealed by a later start, which may have lost them.

**Fix.** A retry also waits for the open tasks below it in its own flow, whether they are here or [only listed](new-task-passes-one-that-was-listed.md).

**Test.** `found::a_retry_waits_for_a_task_of_its_own_flow_that_its_issuer_has_lost`.

**Cost.** That wait, which is named like any other.
