# Many open orders lose an outcome

**Found by** the tester of large loads, a model.

**How it showed.** Beyond 50,000 open tasks, the oldest orders turned `incomplete` for good, and a held task was never sent.

**Cause.** The table of tasks dropped open rows. A dropped file's receipt was ignored, and a dropped task came back with no order.

**Fix.** It shares the fix of [a task after an old file](task-after-an-old-file-is-never-sent.md). Each start also ties every task to its order afresh, and brings back the rows that 0.5.0 dropped.

**Test.** `a_kept_order_keeps_its_outcomes_however_many_tasks_follow` in `crates/post/src/picture/groups.rs`, and the script of this name.
