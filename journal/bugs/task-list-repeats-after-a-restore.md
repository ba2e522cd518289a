# The list of tasks in turn gave an acknowledged task again after a restore

**Found by** the tester of the core, a model.

**Showed as** a task in `/v1/inbox/tasks` whose issuer had heard `delivered`, when the owner asked before its first read of that start.

**Cause.** The list did not wait for the owner's position, which alone shows that a disk is old.

**Fix.** It is empty until the first read.

**Test.** `served::a_restored_disk_lists_no_task_before_its_first_read`.

**Cost.** None.
