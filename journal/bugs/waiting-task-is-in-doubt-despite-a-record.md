# A waiting task is skipped in doubt despite a record

This bug is mended only in part.

**Found by** the author of [the design](../one-owner-for-a-waiting-task.md), a model, as one of its costs.

**How it shows.** The post restarts, and the member loses its disk between the file and the task. The task never ran, and is skipped as `in_doubt`.

**Cause.** The restart may have been a restore, so the task may have run under another id. A record knows no errands.

**Fix.** A record that covers the whole wait clears the task, if it has no task from another start of that issuer.

**A second fix.** Any other task in the record still left the doubt. Now the task says, for the issuer's last three starts that tasked the member, up to which number this disk accepted their tasks. A lost start's task has a higher number, or another start.
A disk that was given the order late, or has had damage, says nothing, since it may have lost the note that it sent the task. It costs up to about 25 bytes in a task that was held through a restart.

**What stays open.** A record with tasks from further starts leaves the doubt. To the member, a start that the issuer has forgotten looks just like one that a restore has taken, and that one may have sent the task. The issuer's list cannot grow without bound, so a longer one only moves the limit.

**Tests.** `a_record_clears_a_member_that_lost_its_disk_between_the_file_and_the_task` and the four after it, of which `so_does_one_that_has_tasks_from_four_starts` is expected to fail.
