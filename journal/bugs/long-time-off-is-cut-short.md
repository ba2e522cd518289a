# A task ran three days late after a blackout of four weeks

**Found by** the tester of task order, a model.

**Showed as** a task of 30 days that was served on day 33, after `overdue`.

**Cause.** The distance between an age's bounds is sent and stored in 31 bits of milliseconds, and was cut to fit. That is 24.8 days.

**Fix.** The last 17 minutes of that range count in steps of 4 s, rounded up, which reaches 74 days. The largest value means no bound. So what 0.3.0 cut short is now withheld, and 0.3.0 reads
the new values as it read its own.

**Tests.** `stale_entries::a_task_does_not_run_late_after_a_blackout_of_four_weeks`, and `the_bounds_on_an_age_never_narrow_when_it_is_stored_or_sent` in `clock/tests.rs`.

**Cost.** Up to 4 s of such a lifetime for each hop.
