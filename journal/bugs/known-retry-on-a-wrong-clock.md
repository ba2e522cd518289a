# A retry from well after a loss was in doubt

**Found by** the tester of the clients' record, a model, and the fault search before that.

**Showed as** a live task in doubt, and then skipped, when its issuer had restarted on a clock that was ahead. With right clocks, retried readings from 13 to 16 s after a loss stayed in doubt.

**Cause.** There were two. A retry dates its booking by the latest that any clock says, and kept that date. And the age was stored as a power of two, so 82 s became 127 s.

**Fix.** When a device asks, an issuer whose clock is confirmed and whose disk is unbroken dates a task's booking afresh. Ages up to a day are stored to a sixteenth, in values of the same byte that were unused. A destination also asks about marginal doubts five times at doubling waits, and no longer for one minute.

Giving such a retry no earlier age at all was suggested. A restored disk can look like a restart, and then a first try that a lost disk had run would run again.

**Test.** `found::a_retry_on_a_clock_that_is_ahead_is_cleared_of_doubt`, `a_retry_from_soon_after_a_loss_is_not_in_doubt` and `a_task_is_cleared_of_doubt_over_a_slow_and_lossy_link`.

**Cost.** None. Only tasks carry their issuer's date, so a retried reading or file on a clock that is ahead still stays in doubt.
