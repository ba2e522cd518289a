# `in_doubt` followed `delivered`

**Found by** the testers of task order and of the clients' record, both models.

**Showed as** `delivered`, then `in_doubt` as the last word. The issuer had been restored from a copy in which the task was open, and the device had lost its disk.

**Cause.** An old disk withheld `overdue` for starts whose outcomes it may have reported already, but not `in_doubt`.

**Fix.** It withholds both, in the [one gate](final-report-comes-twice.md) for reports.

**Test.** `final_reports::an_old_disk_does_not_take_back_delivered_when_its_device_is_in_doubt`.

**Cost.** A restored source gives no `in_doubt` report for a message that really is open. `trace` still shows it.

**A checker changed.** The lab took the source's `in_doubt` report as its only sign that a destination's store holds a message in doubt. Case 6530386 then failed with the nodes behaving as before.
It now also counts a message whose two ends have both lost a disk.
