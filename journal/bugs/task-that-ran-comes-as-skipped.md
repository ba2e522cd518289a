# After a restore, a task that had run was served as `skipped`

**Found by** the tester of the core, a model.

**Showed as** a `skipped` entry for a task that the application's record had, when the backup had outlived the task.

**Cause.** The position put the entry in doubt, and the sweep ended that doubt before the record could come. A question and a later task both waited for the record, and the sweep was their twin.

**Fix.** The sweep waits too, and applies the record before it ends a task.

**Test.** `records::a_task_that_ran_is_not_served_as_skipped_from_a_backup_that_has_outlived_it`.

**Cost.** Such a task stays stored until the application has presented its record, or read on without one.
