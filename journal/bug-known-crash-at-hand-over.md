# A crash at hand-over leaves a task that never ran `in_doubt`

**Still open.** No node can mend it by itself.

**Found by** the exhaustive check, and shown on real processes by the tester of the clients' record, a model.

**Shows as** `overdue`, then `in_doubt`, if a device is killed within a millisecond of handing a task over, and the lifetime ends before the next read.

**Why.** Take two histories. In one, the node syncs that it is serving the task and dies before the reply is written. In the other, the reply arrives, the application starts the task, and both lose
power before it stores anything. The node's disk, the application's position and its record are the same in both. `expired` is false in the second, so it cannot be said in the first.

**Ways that were weighed.**

| way | why not |
| --- | --- |
| Ask for the application's record after an unclean stop, and expire what it lacks. | A record is stored after the work. A power cut during any task would then be reported `expired`, which trades a millisecond of true doubt for minutes of false certainty. |
| Write an unsynced mark just before the reply. | It narrows the window for a kill, closes nothing, and does nothing for a power cut. |
| Let a reader say that it has been running throughout, and got no reply. | It is sound for an application that outlives its node, but is a new call, and helps no reader that does not make it. |

**The check.** The exhaustive check tries plain keys again, and allows `in_doubt` only for a task in a reply that it dropped itself, or if the crash fell within a commit and the disk marks the task as served.
The strict form had lacked only that second case. Counting just the replies that the commit would have released was tried, and is too narrow: a task can go stale while its mark is being synced, and
the crash then takes the commit that would have lowered the mark.
