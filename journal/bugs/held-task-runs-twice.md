# Held task runs twice

**Found by** the tester of groups, a model.

**How it showed.** A member ran a held task and lost its disk. The post was restored whole and sent the task again, and it ran again.

**Cause.** Only the member's disk knew the errand, and the application's record knows only ids.

**Fix.** A task that was held through a restart says for how long. A member that has lost a disk since skips it in doubt, unless it first handed over the file after that loss. [One owner for a waiting task](../one-owner-for-a-waiting-task.md) has the design, its cost and what failed.

**Test.** `it_does_not_run_again_after_both_ends_have_forgotten_it` in `crates/lab/tests/promises/held_tasks.rs`, and the script of this name.
