# The retry of a cancelled task was never reported, if its device had forgotten it

**Found by** a tester of the latest fixes, a model.

**Showed as** a retry that was accepted and got no report. The task had run long before, and its issuer had since lost its disk and cancelled it by its id.

**Cause.** Below the floor a source says `in_doubt` only of a retry, and `adopt` did not mark the cancellation's note as one.

**Fix.** It does. The mark also dates the task in every question, but only by a second, and a task that was cancelled by its id counts as of any age.

**Test.** `unused_bookings::the_retry_of_a_cancelled_task_is_reported_though_its_device_has_forgotten_it`.

**Cost.** None.
