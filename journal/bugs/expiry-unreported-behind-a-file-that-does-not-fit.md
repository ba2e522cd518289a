# A task that ended behind a file that did not fit got no report

**Found by** the tester of the clients, a model. `run_tasks` passed a cancelled task and ran the next, and the issuer heard nothing of the first until the file found room.
[The fix that lets tasks pass such a file](file-that-does-not-fit-stops-run-tasks.md) bred it.

**Cause.** Ahead of their turn, skipped entries were disclaimed and never acknowledged.

**Fix.** They are put on the record and acknowledged by id, as the bridge and the gateway do.

**Tests.** `test_a_task_that_is_cancelled_behind_files_that_do_not_fit_is_reported`, and the script of this name.

**Wrong guess.** The first version began the loop again after each such acknowledgement. An entry that the node went on showing would then have kept every task from running.
Skipped entries are now acknowledged only when their page has no task to run.

**Cost.** Two local calls and two syncs for a page that has skipped entries, and only while a file does not fit.
