# Other post never learns an old task's outcome

**Found by** the tester of large loads, a model.

**How it showed.** A task was delivered after 50,000 others. Another post showed it as `accepted` for good.

**Cause.** The shared ledger dropped facts by when their tasks were sent, so it dropped the outcome as it wrote it.

**Fix.** It drops the task that changed longest ago. A post also stops showing another's task once its fact is gone, since it could have missed the outcome. So a task that waits for over a day leaves the other posts' lists until it ends. Keeping open tasks longest was rejected, because a post that missed an outcome would keep that row for ever.

**Test.** `another_post_learns_the_outcome_of_a_task_that_waited_while_a_days_others_ended` in `crates/post/src/share/mirror.rs`, and the script of this name.
