# A source on an old or empty disk gives no `overdue`

**Mended in 0.5.0**, as the last section says. Before that, the final report came only when a path allowed.

**Found by** the developers.

**Proof.** An old disk has a message as open, and the application's position is some reports ahead. One of those may have been this message's `delivered`, or all may have been about others.
A position of fixed size cannot say which for any number of reports, and with no path nothing else can. `overdue` would take a final report back in the first history, so it cannot be said in the second.
The same goes for a copy that a mirror brings back to an empty disk. What no mirror brings back, the successor has never heard of.

For the same reason of size, a position cannot name every disk that its reader has known. After five lost disks one in a hundred [matches falsely](../old-disk-reports.md), which only withholds `overdue`.

**A message from just after the restore** is caught too, if the node crashes again before its first read and the position is from a start that the copy never knew
(`experiments/open-cases/no-overdue-after-a-restore-and-a-crash.jsonl`). A copy that was made just after that message was accepted looks the same. Trusting a position that is no further on than
the disk was weighed, but after two restores such a position can follow a final report. Seed 140011842 is the same case.

A counter of starts in each position, raised past any that is presented, would settle it where the restore has taken just one start: that start cannot descend from the one that accepted the message.
With two lost starts the histories look alike again. It needs a new form of position for a part of one case, and was not built.

## 0.5.0: say it, and say that it may be outdated

The proof above shows only that a *plain* `overdue` cannot be said. It assumed that the node must decide for the application. The application knows what it has read, so the node now raises every warning, and marks those that it used to
withhold as `may_be_outdated`. The mark is added as a report is served, and is neither stored nor lodged, since a neighbour of 0.4.0 decodes what is lodged with it. The brands and starts that decided what to withhold now decide what to mark,
so a mistake in them costs a needless mark, not a report.

| option | verdict |
| --- | --- |
| Mark every warning about an earlier start | It would delete the brands, but every crash would mark warnings, and a program could no longer take an unmarked one at its word. The same notes also order an issuer's tasks, so they stay anyway. |
| Work the mark out at each read | Tried first. A retry that had ended was marked for a late watcher and not for the owner (`a_late_watcher_sees_the_overdue_of_a_retry_on_an_old_disk`). |
| **Decide once for each index** | chosen |

**Tests changed.** `an_old_disk_at_the_source_still_reports_what_was_open` demanded the missing `overdue`. It now demands the marked one, and an unmarked one for a newer message. The applications of `sim`, of the harness (`Harness::outcomes`) and of
the audit ignore a *marked* warning that follows a final report, as the manual tells programs to. The checker's rules are unchanged, so an unmarked one still fails. Seed 140011842 is now in `found.rs`.

**A forgotten message still gets no `overdue`, and cannot.** Take a source that accepts a message while it is alone and then loses its disk, and one that accepts nothing and loses its disk. The successor's disk, its neighbours and the application's position
are the same in both, and a report needs an id. Only the application has the id. If it retries under its booking, the message and its reports are owed afresh. A copy that a mirror brings back is not this case: the node then knows the id.

**Two more places withheld a warning**, and a first version missed both.

- A copy that a mirror gave back raised none. It now raises a marked one if it may predate a lost disk (`an_empty_disk_warns_of_what_its_mirror_has_given_back`). After a plain crash it still raises none, since the disk then shows that the message has ended.
- A lodged warning was dropped if the application's position was from another start than the one that lodged it. It now goes back, marked (`an_unread_warning_comes_back_though_the_application_last_read_in_an_earlier_start`).

**Cost.** A marked warning of a message that ended long ago can be the last report, since its destination has forgotten the outcome. An application that asked for no receipt then sees an `overdue` for a reading that was delivered.

## A mark was not enough

The marked warnings first went among the other reports. Two testers' scripts of earlier bugs then failed (`in-doubt-after-delivered`, twice), and the outside audit found four `overdue` after a final report on one seed.
They were right: 0.4.0 promised that nothing follows a final report, and a program written for that never looks at a new field.

| option | verdict |
| --- | --- |
| A new word for `outcome` | An old program still takes it for the message's latest state, or fails on it. |
| Withhold them unless a reader asks | Safe, but the default is again silence. |
| **A list of their own in the page** | Always given, and an old program cannot mistake them. The command prints them on standard error, and Python logs them. |

Watchers and MQTT consumers still get them in line, marked. `test_outdated_warnings.py` and both scripts guard it.
