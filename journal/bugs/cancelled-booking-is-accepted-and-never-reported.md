# A task that was booked, cancelled and then submitted got no report

- **Found by** the tester of the fixes to the tools, a model.
- **How it showed.** After a restart, the submission was called a repeat, the device skipped it, and no report came.
- **Cause.** A cancelled task that the node has forgotten is reported only if it was delivered, since its application may have had `expired` already.
  Submitting it did not end that. [My first fix of the restored post](mistyped-cancel-says-cancelled.md) let a plain restart lead there, as a lost
  disk always did.
- **Fix.** A retry asks for the task's reports again.
- **Test.** `a_retry_of_a_task_that_was_cancelled_after_a_lost_disk_is_reported`, in `crates/lab/tests/promises/bookings.rs`.
- **Cost.** None.
