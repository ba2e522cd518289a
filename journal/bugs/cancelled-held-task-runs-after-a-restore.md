# Cancelled held task runs after a restore

**Found by** the tester of mixed faults, a model.

**How it showed.** A held task was cancelled, the post's folder was put back from a copy, and the task ran.

**Cause.** Only the folder knew of the cancellation.

**Fix.** The node records it, and tells the member, which also covers a restore of the node's disk. [One owner for a waiting task](../one-owner-for-a-waiting-task.md) has the design, its cost and what failed.

**Test.** `a_cancellation_outlasts_the_folder_that_made_it` and `so_it_does_if_the_disk_is_restored_too` in `crates/lab/tests/promises/held_tasks.rs`, and the script of this name.
