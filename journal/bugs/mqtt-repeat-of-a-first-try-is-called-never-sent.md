# The broker's repeat of a first try was called never sent

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A replaced post answered `booking_lapsed` for a task that had run. Booked anew, it ran twice.

**Cause.** The bridge passed on `first_try`, though the broker tries again by itself.

**Fix.** The bridge ignores it. Going by the DUP flag was rejected, since a broker that has gone back does not set it.

**Test.** `test_the_brokers_repeat_of_a_first_try_is_the_same_task_at_a_post_that_has_lost_its_disk`.

**Cost.** A request that was booked before a restart counts as a retry, and may end `expired` or `in_doubt` where it
would have been booked again.
