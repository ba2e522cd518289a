# Task after an old file is never sent

**Found by** the tester of groups, a model.

**How it showed.** After 50,000 other tasks, a delivered file turned `unknown`, and a task that waited for it was never sent.

**Cause.** The table of tasks forgot the rows of orders that were still kept.

**Fix.** Its bound now counts only tasks that are in no order. An order is kept while a member can still get it, and a file's order for its whole lifetime. The post refuses an order beyond 500,000 members in all, so it can use ten times the memory for tasks that it did. An `overdue` member no longer keeps an order past its lifetime, or one burnt sensor would have led to that refusal. Keeping every finished order for its lifetime was rejected for the same reason. A task is refused if it is to wait for a file whose outcome the post has lost.

**Test.** `a_kept_order_keeps_its_outcomes_however_many_tasks_follow` in `crates/post/src/picture/groups.rs`, and the script of this name.
