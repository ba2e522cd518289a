# A live task was skipped because a later one, of which the record was unsure, had ended

**Found by** the tester of the connectors, a model.

**Showed as** a task with an hour to live that came as `skipped` and ended `in_doubt`, after a bridged post had lost its disk and kept its record. Release 0.3.0 publishes it.

**Cause.** The record was unsure of both tasks. The later was brief, ended in doubt first, and so counted as one that may have run. That refused the earlier.

**Fix.** If the record is unsure of both, the later is no proof against the earlier (`is_overtaken` in `inbox/precedence.rs`). If it ran, the earlier had run before it, and an application that calls a task
unsure is ready to be served it again. A record counts only in the start that it was presented to, so no task is refused for a later one while a record may still come. That last part was found by reading, and has no test.

**Test.** `lost_tasks::a_task_that_the_record_is_unsure_of_does_not_shut_out_an_earlier_one_of_which_it_is_too`.

**Cost.** The earlier task can be repeated after the later has run, as it already could when it came back first.

Since 0.5.0, a task that only may have run is [never proof](../served-across-a-restore.md).
