# A waiting task is skipped in doubt despite a record

This bug is mended only in part.

**Found by** the author of [the design](../one-owner-for-a-waiting-task.md), a model, as one of its costs.

**How it shows.** The post restarts, and the member loses its disk between the file and the task. The task never ran, and is skipped as `in_doubt`.

**Cause.** The restart may have been a restore, so the task may have run under another id. A record knows no errands.

**Fix.** A record that covers the whole wait clears the task, if it has no task from another start of that issuer.

**What stays open.** Any such task in the record leaves the doubt. The issuer would have to say which of those ids it knows. I did not try that, since a mistake there runs a task twice.

**Tests.** `a_record_clears_a_member_that_lost_its_disk_between_the_file_and_the_task` and the two after it, of which the first is expected to fail.
