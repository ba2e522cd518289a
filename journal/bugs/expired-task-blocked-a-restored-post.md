# A task that had expired blocked a restored post for a day

**Found by:** the tester of the operator's tools, a model.

**How it showed:** A truck brought six long tasks that a restored post had overtaken. A short one before them had expired on the way, and every later task waited for
it until the long ones' lifetime had ended.

**Cause:** A list merges a short task with the longer one after it, whose own list knows better. A device skipped an overtaken task without reading its list.

**Fix:** A task that is refused first passes those of its predecessors that are over.

**Test:** `backups::a_task_that_expired_ahead_of_overtaken_ones_holds_up_no_new_one` in the node, and the script `expired-task-blocks-a-restored-post`.

**Cost:** An overtaken task may be skipped a few seconds later.
