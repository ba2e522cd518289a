# An overtaken retry is accepted, and then skipped

**Found by** a tester of 0.7.0, a model. That release wrote it into its promise of order.

**How it showed.** After a crash of the issuer, a retry was accepted and reported `expired`, because another thread's newer task had gone first. The same happened after a lost disk,
if a later task was retried first.

**Cause.** A retry keeps the place of its booking, and the issuer accepted it even where it knew that this place had been passed.

**Open.** A fix landed in 7dc6a7ba, and was undone the same day. It refused the retry as `overtaken` unless every newer task was sure to wait for it, and asked the
device whether an earlier try had run. `experiments/refuse-overtaken-retries.patch` has it. It caused worse bugs than it mended:

- **A task ran twice.** The refusal was also given for a task that had run before its issuer's lost disk. The manual says that a refusal means "not accepted", so a
  program of 0.7.0 sent the task anew. The tester of the core's fixes, a model, showed that on real processes.
- **A live task was cancelled by its own retry.** In the audit, an issuer was rolled back just after a task had been served. The retry was refused and called
  off, so the task was skipped and ended in doubt.
- Every later message of the same batch got the same refusal, which named the first one's id.
- The refusal was given before its note was synced, so a crash lost the report that it promised.

The last two are slips. The first two are the design's: an issuer cannot be sure that its disk is not an old one, so it cannot say "not accepted", and must not call the task off.

**What is left to try.** Store open bookings, and have newer tasks wait until each is used, cancelled or lapsed. Or refuse the retry for now, ask the device without cancelling, and say
`booking_lapsed` once it has promised that the task never ran. [The options](../place-of-a-retry.md) has their faults.

**Test.** `shuffled_retries::with_no_lost_disk_every_task_that_is_accepted_runs` and the test after it are expected to fail. The promise of order no longer makes an exception for this. The tests
in `bookings` that expect the skip, and the audit's excuse after a lost disk, are as in 0.7.0.
