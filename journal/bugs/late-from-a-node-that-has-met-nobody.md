# An old disk that had met nobody delivered readings that were reported `expired`

**Found by** the fault search, as seed 72066961.

**Showed as** readings of 60 s delivered 27 minutes late, from a sensor that was restored from a copy before it had ever met another node.

**Cause.** Such a node takes a gap of over 15 minutes for its clock being set while it was off. [That had been called invisible](../only-running-time-deletes.md), but the application's position shows that
the disk is old, and so that time has passed.

**Fix.** Once a position has shown the disk to be old, the node believes its wall clock about the gap.

**Tests.** `stale_entries::an_old_disk_that_has_met_nobody_sends_nothing_that_was_reported_expired`, and case 72066961.

**What is left.** With no restore, a long time off and a clock that was set still look alike to a node that has met nobody. So they do if it meets a neighbour before its application has read.
