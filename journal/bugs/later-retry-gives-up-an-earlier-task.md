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

## What is left

- A copy of the later retry that has already left cannot be called back. If it runs first, the device must skip the earlier task. To hold every retry back for tasks that may never be retried would stop an issuer for good after a lost disk.
- If the two were booked in different starts, the earlier still lists the later, and is skipped. `retries_in_reverse_both_run_if_a_restart…` is expected to fail. A booking names only some earlier starts,
  so sealing again across starts could close a circle of tasks that wait for each other. It was not built.
- Seed 2065 of the shuffled search holds up a new task, and is the only one of 4,000 to fail. It does so under the old rule too. The device names a further blocker once the first two are cancelled, and the search cancels only once.
