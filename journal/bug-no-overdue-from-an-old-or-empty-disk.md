# A source on an old or empty disk gives no `overdue`

**Still open.** The final report still comes when a path allows, for any message that the source has or gets back.

**Found by** the developers.

**Proof.** An old disk has a message as open, and the application's position is some reports ahead. One of those may have been this message's `delivered`, or all may have been about others.
A position of fixed size cannot say which for any number of reports, and with no path nothing else can. `overdue` would take a final report back in the first history, so it cannot be said in the second.
The same goes for a copy that a mirror brings back to an empty disk. What no mirror brings back, the successor has never heard of.

For the same reason of size, a position cannot name every disk that its reader has known. After five lost disks one in a hundred [matches falsely](old-disk-reports.md), which only withholds `overdue`.

**A message from just after the restore** is caught too, if the node crashes again before its first read and the position is from a start that the copy never knew
(`experiments/open-cases/no-overdue-after-a-restore-and-a-crash.jsonl`). A copy that was made just after that message was accepted looks the same. Trusting a position that is no further on than
the disk was weighed, but after two restores such a position can follow a final report. Seed 140011842 is the same case.

A counter of starts in each position, raised past any that is presented, would settle it where the restore has taken just one start: that start cannot descend from the one that accepted the message.
With two lost starts the histories look alike again. It needs a new form of position for a part of one case, and was not built.
