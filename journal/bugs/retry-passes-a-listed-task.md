# A retry passed a task that its device had seen listed

**Found by** the tester of the latest fixes, a model. It was a hole in [that fix](new-task-passes-one-that-was-listed.md).

**Showed as** a live task that came as `skipped`. The task that listed it and the booking of the retry were from one start, and the issuer had lost its disk since.

**Cause.** The device trusted a task to list whatever another from its start had listed. A retry has that start's flow, but the list of the start that sealed it.

**Fix.** A retry waits for what was listed from its own start. Its twin: it also waits for a listed task of any start that its booking names, whoever listed that.

**Test.** `holdups::a_retry_waits_for_a_task_that_was_listed_by_one_from_its_own_start_or_a_later_one`.

**Cost.** That wait, which is named like any other.
