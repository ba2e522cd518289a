# A restart undid `lacks`

**Found by** the tester of order, doubt and clocks, a model.

**Showed as** a task that was settled in time, and skipped at the first read after a restart.

**Cause.** `lacks` was kept only in memory, while the task's minute ran on from the disk.

**Fix.** The minute [is gone](live-task-given-up-by-a-timer.md), and `lacks` has a note of its own. A position that shows an old disk erases those notes, since the task may have run on the newer one.

**Test.** `holdups::a_task_that_the_application_lacks_waits_for_its_issuers_word_through_restarts_and_then_runs`, and the test after it.

**Cost.** One note for each flow that has such a task.
