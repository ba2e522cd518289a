# A source restored from a live backup had messages delivered twice

**Found by** the tester of the operator's tools, a model.

**Showed as** up to 180 messages given again, to a destination that had lost its disk and had no record. They seemed seconds old, so it took them for newer than its loss.

**Cause, fix, tests and cost.** As for [the stale tasks](live-backup-runs-stale-tasks.md): the copy lacked the calendar.
