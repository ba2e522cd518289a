# A task that had run was shown as held after a crash

**Found by** the tester of the core, a model. In 2 of 132 recorded runs, a member went from `done` to `held` for a moment after its post restarted.

**Cause.** The folder saved that the task was sent only at its next regular save, and asks the node a second after a start.

**Fix.** The post saves as soon as it has sent held tasks.

**Test.** None of its own. The outside audit's `outcome_undone` shows it, and was not run again.

**Cost.** One more save for each round of sending.
