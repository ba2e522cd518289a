# After a power cut of all nodes, a new task waits behind a stale one

**Still open.** It cannot be mended without breaking a stronger promise.

**Found by** the developers, and shown on real processes by the tester of the clients' record, a model.

**Shows as** a wait of up to the time off, for a task behind one whose lifetime ended in the cut.

**Why.** Three nodes that are off for 130 s, and three that reboot at once on clocks that have jumped 130 s, have the same disks, clocks and messages. In the second history the task is alive.
An issuer that cancelled it by itself would have let a jump of clocks delete it early, which cannot be undone. A wait can be: the issuer has heard `overdue`, and cancelling frees the rest.
[That rule was built once](only-running-time-deletes.md), as `experiments/two-clocks-skip.patch`, and ended live tasks in the search.

**What did change.** The stale task now [holds up nothing but its own issuer's tasks](bug-stale-task-blocks-other-issuers.md).
