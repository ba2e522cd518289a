# Readings came 39 minutes late after a restore and brief starts

**Found by** the fault search, seed 961009847.

**Showed as** readings of 60 s that were delivered long after, from a restored node that had met nobody and restarted every second.

**Cause.** Such a node believes a long gap [once a position shows the restore](late-from-a-node-that-has-met-nobody.md). Its first start ended before it saw one, and saved the gap as a jump of the wall clock.
The next start then had two readings, and preferred the short one.

**Fix.** Believing the gap now also takes back that jump, and counts it as time off before the start that first saw it.

**Test.** `found::a_restore_counts_as_time_off_though_the_first_start_on_it_was_too_brief_to_tell`.

**Cost.** None.
