# A new disk lengthened a waiting task's life

**Found by** the tester of the core, a model. It was a regression since 0.5.0.

**How it showed.** A post with no battery clock was off for 60 s, and came back with a new disk and its old folder. A task with a lifetime of 40 s ran at 71 s. A clock that was ahead ended such a task at once.

**Cause.** With the node's disk lost, the post timed its absence by its wall clock alone, and gave the node the rest of the lifetime as if that were sure.

**Fix.** The task gets the two bounds that every other age has. The node tells the post the date at which the task ends, and the folder keeps it.

- A disk that is given the task with such a date sends it only once a neighbour has vouched for the date, and only before the end. The date is in the task's note, so it outlasts a restart.
- The date never ends the task. Only time that has surely passed does, so the post now leaves out the absence that only its wall clock has timed.

**What failed.** A first patch had the post shorten the lifetime when it heard a vouched date. Nothing waited for that date, a restart lost the correction, and a voucher that was ahead ended a live task. It was never applied.
The guess that the node's own calendar would do was wrong too: a new disk takes no date from a neighbour that its wall clock disagrees with.

**Tests.** `a_new_disk_neither_lengthens_nor_shortens_its_life` in `crates/lab/tests/promises/held_tasks.rs`, and the script of this name, also with `AHEAD=1`.

**Cost.** Ordering such a task saves the folder once more. After a lost disk, a task that has run out is `overdue` for as much longer as the post was off or idle.
In a fleet where no node can vouch for the date, the tasks from before the loss are not sent, and expire, as they do there after a blackout.

**Left.** An order that 0.5.0 took has no date until the upgraded post has run for a second. If the disk is lost before that, the wall clock still times it.
