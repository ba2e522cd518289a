# `trace` said `overdue` of a task that had been reported `expired`

**Found by** the tester of task order, a model, by reading.

**Cause.** A task that expires unsent is still awaited if a later one lists it, so that its device is told. `trace` called whatever was awaited `overdue`.

**Fix.** It shows that one as `expired`.

**Test.** `final_reports::a_task_that_was_reported_expired_is_traced_so_while_its_device_has_yet_to_hear`.

**Cost.** None.
