# Held task expires on a fast clock

**Found by** the tester of mixed faults, a model.

**How it showed.** A post that booted with its clock two days ahead gave up every held task.

**Cause.** The post's clock leapt by an unconfirmed guess, and decided the expiry.

**Fix.** Only the lower bound on the age ends a held task. [One owner for a waiting task](../one-owner-for-a-waiting-task.md) has the design, its cost and what failed.

**Test.** `a_fast_clock_does_not_end_it` in `crates/lab/tests/promises/held_tasks.rs`, and the script of this name.
