# Held task runs after its lifetime

**Found by** the tester of mixed faults, a model.

**How it showed.** A post with no battery clock was off for 75 s. A held task with a lifetime of 45 s then ran.

**Cause.** The post's clock stops counting time off once it has dated any news, and the node took the task for a new one.

**Fix.** The node times the task, and sends it only while the upper bound on its age is within the lifetime. [One owner for a waiting task](../one-owner-for-a-waiting-task.md) has the design, its cost and what failed.

**Test.** `a_clock_that_stood_still_does_not_lengthen_its_life` in `crates/lab/tests/promises/held_tasks.rs`, and the script of this name.
