# A task was skipped because its issuer's reports were not read

**Found by** the tester of order, doubt and clocks, a model.

**Showed as** a live task skipped after 50 s, with no disk lost.

**Cause.** The device had to [ask about the task's start](carried-task-needs-a-round-trip.md). An issuer cannot answer until a reader's position shows whether its disk is old, and after 50 s it said no.

**Fix.** Plain restarts need no question now. Where one is needed it waits for the reader, and the task is named meanwhile; see [the account of the timers](live-task-given-up-by-a-timer.md).

**Test.** `holdups::a_task_waits_for_an_issuer_whose_reports_are_not_read_and_is_named_meanwhile`.

**Cost.** After a lost disk, a task can wait until the issuer's reports are read.
