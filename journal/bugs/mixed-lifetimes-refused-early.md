# Tasks of mixed lifetimes were refused at 509

**Found by** the tester of task order, a model.

**Showed as** `too_many_unsettled` after 509 tasks for an absent device, where the limit is 10,000. Their lifetimes were an hour and a day in turn.

**Cause.** A task lists its predecessors in at most 256 spans, and a new span began whenever a task ended sooner than the one before.

**Fix.** If that gives too many, consecutive tasks share a span whatever their ends.

**Test.** `stale_entries::tasks_of_mixed_lifetimes_are_accepted_and_run_in_order`.

**Cost.** A device that has such a task, and lacks the earlier ones, waits for the longest of them unless the issuer's question reaches it. Gaps in the numbers and changes of size still begin a span.
