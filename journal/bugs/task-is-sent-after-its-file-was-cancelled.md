# Task is sent after its file was cancelled

**Found by** the tester of mixed faults, a model.

**How it showed.** An operator cancelled a file whose receipt was cut off. When the receipt came, the post sent "install", and it ran.

**Cause.** The post looked only at the file's outcome, and a cancellation that comes too late ends as `delivered`.

**Fix.** Cancelling a file stops the tasks that wait for it, in the same commit of the node. [One owner for a waiting task](../one-owner-for-a-waiting-task.md) has the design, its cost and what failed.

**Test.** `cancelling_a_file_stops_its_task_although_the_member_has_that_file` in `crates/lab/tests/promises/held_tasks.rs`, and the script of this name.
