# Held tasks dropped after a restore and ten starts

**Found by** the tester of mixed faults, a model.

**How it showed.** After a restore of a folder that was ten restarts old, all held tasks were `unknown` and never sent.

**Cause.** The post recognised its node's disk by the last eight starts.

**Fix.** A node that has the task needs no recognising. For a task that it lacks, a file that it still has from its first try also identifies the disk. [One owner for a waiting task](../one-owner-for-a-waiting-task.md) has the design, its cost and what failed.

**Test.** `it_runs_once_after_its_file_and_later_tasks_pass_it` in `crates/lab/tests/promises/held_tasks.rs`, and the script of this name.
