# A device with a full card took a backlog of tasks at one in 4 s

**Found by** the tester of the fixes to stores, a model. Of 60 tasks, 29 had come after 100 s.

**Cause.** Such a device takes only the task whose turn it is, into memory, and signals no custody. So its giver saw only refusals, and paused for 4 s before each.

**Fix.** A receipt for a task ends that pause, since the next is then in turn.

**Test.** `a_device_on_a_full_disk_takes_a_backlog_of_tasks_without_pausing`, in `crates/lab/tests/promises/full_stores/draining.rs`.

**Cost.** One more offer for each receipt, while a neighbour is refusing tasks.
