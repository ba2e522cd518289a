# A task was given up because a later one had been retried first

**Found by** the audit on modems. It is mended in part.

**How it showed.** An issuer lost its disk, and its application retried two tasks in reverse. The earlier was accepted, skipped at once and reported `expired`.

**Cause.** The later retry could not list a task that the issuer did not yet know. So `place_retry` gave up any task that had a later one of its flow in the store.

**Fix.** Only a later first try does that now. If the later one is a retry, its first piece is sealed again with the earlier task in its list (`outbox/identity/relist.rs`).
Only the nearest later task is sealed again, so that a reversed backlog costs one signature more for each task.

**Wrong guesses.** The search in `shuffled_retries.rs` found both.
- The piece that was sealed again took custody though a neighbour had it.
- A retry lists the newer tasks that its issuer holds. One of those listed the later retry, which now listed the earlier, and all three waited. The earlier now leaves out whatever was accepted since the later.

**Tests.** In `bookings.rs`: `tasks_that_are_retried_in_any_order…`, `a_retry_that_arrives_alone_waits…` and `a_new_task_between_two_retries…`.

## Across starts

If the two were booked in different starts, the earlier listed the later, and was skipped. Now a retry whose booking names the earlier's start counts as later too, and is sealed again in the same way.

**What failed.** The first attempt did so whenever such a retry was there. Seeds 2356 and 2901 of the shuffled search then ran no task at all, and named no blocker, which is worse than the bug.
In 2901 the earlier task left out a start's first try but listed its successor, and the device made the first try wait for the earlier task. That closed a circle.

**Fix.** The issuer reorders only if each task that it holds for the device is on one side. It is either from a start that the retry and all the later ones name, or a later retry, or newer than one of those. No task on the near side may list one on the far side.

**Tests.** `retries_in_reverse_both_run_if_a_restart…` was expected to fail, and now passes. `so_do_those_of_three_starts_in_any_order` fails without the change. Seeds 0 to 7,999 of the shuffled search were played again, and five failed: 2065, 4082, 6311, 6750 and 6963. Under the old rule, each of them is held up too, until a second round of cancelling.

**Cost.** While a later start's retry waits, each earlier retry reads the lists of the tasks before it, and seals one more piece for each such start.

## What is left

- A copy of the later retry that has already left cannot be called back. If it runs first, the device must skip the earlier task. To hold every retry back for tasks that may never be retried would stop an issuer for good after a lost disk.
- Across starts, the earlier is still skipped if the issuer holds a task that is on neither side, as told below.
- Seed 2065 of the shuffled search holds up a new task, and is the only one of 4,000 to fail. It does so under the old rule too. The device names a further blocker once the first two are cancelled, and the search cancels only once.
