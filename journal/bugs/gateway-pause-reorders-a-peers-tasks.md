# A gateway's pause reordered a peer's tasks

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** After a pause of 3 s, a device ran dtn7's tasks 11 to 20 before 1 to 10.

**Cause.** Tasks that may have lain unread were refused and forgotten, and dtn7 does not hold later ones back.

**Fix.** A refused task is spooled as a placeholder with an endless age. It never leaves, and the peer's next offer
takes its place in line. It goes after two minutes, or with its lifetime.

**Test.** `a_task_that_is_refused_after_a_pause_keeps_its_place_in_line`, and the test after it.

**Rejected.** Taking the task with the pause added to its age is simpler. But the gateway could then forget it while the
peer's copy lives, and run it twice.

**Cost.** If the peer drops the task, later ones wait two minutes.

**Left open.** Tasks can still pass one that a peer offers again only after two minutes, that comes in
fragments during the pause, or that is refused for a full spool. [A later fix](refused-task-is-passed-at-a-gateway.md) mends those.
