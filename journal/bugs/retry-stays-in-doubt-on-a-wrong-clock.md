# A retry on a wrong clock stayed in doubt, though it was newer than the loss

**Found by** the fault search, seeds 74041918 and 74054960.

**Showed as** `in_doubt` for good, for an alert and a file that were booked well after their destination's loss, and retried just after a restart on a clock that was an hour ahead or 30 s behind.

**Cause.** A retry is sealed with the longest time since its booking that any clock allows. Only a task was [dated again](known-retry-on-a-wrong-clock.md), since only its head has the date that this needs.

**Fix.** The start that accepts a retry on a guessed date remembers the booking's own (`outbox/retries.rs`). Once its date is confirmed, its answers and questions use that. It does not if its calendar
was put back meanwhile, since the booking would then look too new.

**Test.** `found::a_retry_on_a_wrong_clock_is_dated_again_once_that_is_put_right`.

**Cost.** Memory for up to 1,024 retries. A second restart forgets them, and the doubt then stays.
