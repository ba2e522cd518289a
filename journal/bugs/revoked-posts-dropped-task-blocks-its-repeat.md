# Revoked post's dropped task blocks its repeat

**Found by** the tester of keys, a model.

**How it showed.** A revocation dropped an unread task. The successor's task on the same errand was skipped in doubt.

**Cause.** The errand was noted when the task entered the inbox, and stayed noted whatever became of the task.

**Fix.** An errand counts only while its task is stored or may have been served, which also covers one that damage took. A revocation erases the note at once, because the ledger later forgets how a task ended. It costs nothing.

**Test.** `a_task_that_a_revocation_dropped_unread_does_not_bar_its_repeat` in `crates/node/src/tests/errands.rs`, and the script of this name.
