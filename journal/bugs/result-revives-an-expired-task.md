# A result turned an `expired` task into `done`

**Found by** the tester of the clients, a model.

**Showed as** `expired`, then `finished`, and a cancelled task shown as done. A shell loop had called `finish` for every id that `recv` printed, the skipped ones too.

**Cause.** The device checked only the form of the id, the issuer reported any result, and the post let a result overwrite any state.

**Fix.** The device refuses a result as `unknown_message` if it knows that it never served the task. After a lost disk, or once its ledger has forgotten, it cannot know, and sends it.
The issuer's [gate](final-report-comes-twice.md) drops a result for a task that it has reported expired, or has not issued. The post never leaves `expired`. The last two also cover devices of 0.3.0.

**Tests.** `final_reports::a_result_is_taken_only_for_a_task_that_may_have_run`, and `an_outcome_is_not_undone_by_a_repeated_report_or_a_retry` in the post.

**Cost.** None.
