# Cancelling a file's stragglers stops the others' task

**Found by** a tester of the fixes to orders, a model.

**How it showed.** A task was ordered after a file, and the file was at once cancelled for those that lacked it. The member that had the file was never sent its task, which was shown as `expired`. It happened three times of three, and never with 0.5.0.

**Cause.** [The new owner of a waiting task](../one-owner-for-a-waiting-task.md) came with a rule that a cancelled file stops every task that is still held. A task that is due stays held for up to a second, or for as long as the store is full.

**Fix.** Cancelling a file leaves the task alone for each member whose receipt has come, since that member's file is not cancelled.

**Test.** The script of this name, in `tests/bugs/scripts/groups/`.
