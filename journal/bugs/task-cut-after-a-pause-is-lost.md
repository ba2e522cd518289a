# A task that came again in fragments after a pause was lost

**Found by.** The tester of the gateway's fixes, a model. No release had it.

**How it showed.** A gateway refused a task for another peer after a pause. It then acknowledged the task's two fragments
and took custody, and the other peer got nothing.

**Cause.** The [placeholder](gateway-pause-reorders-a-peers-tasks.md) has the task's name, so the fragments passed for
copies of a bundle that the spool had.

**Fix.** Fragments are gathered if the spool has only a placeholder, and the joined task takes its place.

**Test.** `a_task_that_is_refused_after_a_pause_may_come_again_in_fragments`.

**Cost.** None is known.
