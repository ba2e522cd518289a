# A cancelled task made an expired one block

- **Found by** the tester of the core, a model.
- **How it showed.** A task that came by truck waited a day for one that had lived 15 s, since a long task between them had been cancelled.
- **Cause.** A list merges a short task into the span of a later, longer one, whose own list has the true end. A cancelled task is dropped
  with its list. The question that would close the short task has no mirror, and waits an hour behind the cancellation.
- **Fix.** With no route, the issuer repeats a cancellation along with the earlier tasks that have expired, if some task that it holds may
  have merged them. That has mirrors like any cancellation. Not merging would have lengthened the lists of ordinary tasks.
- **Not mended.** An issuer that burns after the cancellation and before the short task expires repeats nothing. The script shows
  that with `BURNS=1`. The cancellation would have to carry the true ends of the earlier tasks, which changes the wire.
- **Test.** `cancels::a_task_that_expired_before_a_cancelled_one_holds_up_no_later_one_that_a_mirror_brings`, and the script of this name.
- **Cost.** At most one more control message for each such task and start of its issuer. Two were written in 400 ordinary seeds.
