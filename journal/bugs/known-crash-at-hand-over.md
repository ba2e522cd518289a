# A crash at hand-over leaves a task that never ran `in_doubt`

**Still open.** Two fixes were built, and no design can close it for a plain reader. The report is true: the node cannot tell.

**Found by** the exhaustive check, and shown on real processes by the tester of the clients' record, a model.

**Shows as** `overdue`, then `in_doubt`, if a device is killed within a millisecond of handing a task over, and the lifetime ends before the next read.

**Proof.** Writing the reply and writing the disk are two steps, and the power can fail between any two. Take the last moment before the reply leaves, and the first after it, with no write to the disk between.
Cut the power at each. In the second history the application starts the task, and is cut off before it stores anything. Both come back with the same disk, position and record, so the node must say the same in both.
`expired` is false in the second and `delivered` in the first. Only `in_doubt` is true in both.

**What was tried.** The script aims some 75 kills in a run. Unchanged, it fails within 8 to 18 tasks, in 3 runs of 3.

| way | the script | why it lost |
| --- | --- | --- |
| `experiments/unserved-after-a-restart.patch`: what is asked for again counts as never served | passes | Six tests of `served` fail: a task that was in the application's hand is reported `expired`. The finder's idea, to expire what the record lacks, does the same, since a record is stored after the work. |
| `experiments/unsynced-served-mark.patch`: the daemon notes each page in an unsynced file just before the reply, and believes that within one boot | passes 2 runs of 3, with 1 doubt in 456 tasks | It takes the sync out of the window, but the step from the file to the socket remains, and a power cut gains nothing. A file that a failed write leaves stale would give a false `expired`, which is worse than a true doubt. |
| A reader says that it ran throughout and got no reply | not built | It is sound for an application that outlives its node, but is a new call, and the script's reader does not make it. |

**What was mended.** A process that outlives [a failed commit](failed-sync-leaves-a-doubt.md) does know, and no longer doubts.

**The check.** The exhaustive check tries plain keys again, and allows `in_doubt` only for a task in a reply that it dropped itself, or if the crash fell within a commit and the disk marks the task as served.
The strict form had lacked only that second case. Counting just the replies that the commit would have released was tried, and is too narrow: a task can go stale while its mark is being synced, and
the crash then takes the commit that would have lowered the mark.
