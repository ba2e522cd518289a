# An overtaken retry was accepted, and then skipped

**Found by** a tester of 0.7.0, a model. That release wrote it into its promise of order.

**How it showed.** After a crash of the issuer, a retry was accepted and reported `expired`, because another thread's newer task had gone first. The same happened after a lost disk,
if a later task was retried first.

**Cause.** A retry keeps the place of its booking, and the issuer accepted it even where it knew that this place had been passed.

**Fix.** It is accepted only if every newer task that the disk knows of is sure to wait for it: that task lists it, or has not left and is sealed again. Otherwise the refusal is `overtaken`,
and the device is asked whether an earlier try ran. [The options](../place-of-a-retry.md) say why it is not simply run.

Two things are left. An issuer that has lost the newer task too cannot refuse. And a post's order and a gateway follow the report in place of showing the refusal, since `refused` there would
say that the task never ran.

**Test.** `shuffled_retries::with_no_lost_disk_every_task_that_is_accepted_runs`, and in `bookings` those that call `overtaken`. Nine of them demanded the skip before. The audit now excuses such a skip
only if the retry was refused.

**Cost.** A new refusal. Some retries that used to run by luck are refused: after a lost disk, one that comes after a later task's retry has left, or after a restart since that retry. A retry of a task that
had run can be refused too, and is then reported `delivered`. No format or protocol changes.
