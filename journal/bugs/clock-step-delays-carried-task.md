# Setting a running clock held up a carried task

**Found by** the tester of task order, a model.

**Showed as** a wait of a whole lifetime for a predecessor that had expired on the way, after the device's clock was set back. An issuer's clock that was set ahead did the same.

**Cause.** Both ends dated a task by the more cautious of the calendar and the wall clock, so a step of the wall clock showed through.

**Fix.** Once a second clock has agreed with the calendar, it alone gives the date.

**Test.** `stale_entries::a_clock_that_is_set_while_its_node_runs_does_not_delay_a_carried_task`.

**Cost.** None. The date only limits what a relay may claim of an age, and deletes nothing by itself.
