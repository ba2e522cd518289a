# Open: the retry of a cancelled task is never reported, if its device has forgotten it

**Found by** a tester of this round's fixes, a model.

**Shows as** a retry that is accepted and gets no report. The task had run long before, and its issuer has since lost its disk and cancelled it by its id.

**Cause.** Below the floor a source says `in_doubt` only of a retry, and `adopt` does not mark the cancellation's note as one.

**Not attempted**, for want of time. Marking the note may be enough, but the mark also dates the task in every question.

**Test.** `unused_bookings::the_retry_of_a_cancelled_task_is_reported_though_its_device_has_forgotten_it`, which is expected to fail.
