# Held task that ran is shown expired

**Found by** the tester of groups, a model.

**How it showed.** A post that was restored whole cancelled a held task that had run, and showed it as `expired`.

**Cause.** It took its own disk's word that the task was never sent.

**Fix.** After a restart the node asks the member, and the post shows `overdue` until the answer. [One owner for a waiting task](../one-owner-for-a-waiting-task.md) has the design, its cost and what failed.

**Test.** `a_restored_disk_does_not_say_that_it_never_sent_it` in `crates/lab/tests/promises/held_tasks.rs`, and the script of this name.
