# A stale task that blocked from inside the inbox was never named

**Found by** the tester of the fixes to order and reports, a model.

**Showed as** a new task that waited in silence. Two tasks from two starts of one issuer were unread when every node lost power for
longer than the first one's lifetime. `blocking_tasks` stayed empty, and the device's `trace` said that the new task waited for the
application, which was reading. An issuer that had also lost its disk had no way to learn the id to cancel.

**Cause.** A task that may be stale normally loses its entry. It keeps it once a later start of its issuer has one, so later tasks
get entries behind it. The naming looked only at tasks with no entry.

**Fix.** `inbox/stalled.rs` lists each issuer's entries from the first that may be stale on. The device names such a task if a live one
is behind it, and looks again when an unread task's age comes to allow that it is stale. `trace` gives the true reason, and
`tasks_behind_a_gap` counts those that wait in the inbox, so the fault search's last check now sees them.

**Test.** `holdups::a_task_that_may_be_stale_is_named_though_it_blocks_from_inside_the_inbox`.

**Cost.** `status` and `trace` walk the unread tasks. No change of format.

**Checks made stricter with it.** The search demands that a blocker is named within 70 s on a connected path: 30 s each way, and 10 s
to notice. A drill fails if a task had to be cancelled although its device presents a record and had 30 s of path to a sound issuer.
In the audit only a lost disk of the issuer excuses cancelling a settled task, and no longer a kill or a pause.
