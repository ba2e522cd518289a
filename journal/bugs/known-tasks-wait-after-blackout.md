# After a power cut of all nodes, a new task waits behind a stale one

**Still open.** Two promises conflict here, and the one that can be undone gives way.

**Found by** the developers, and shown on real processes by the tester of the clients' record, a model.

**Shows as** a wait of up to the time off, for a task behind one whose lifetime ended in the cut.

**Proof.** Three nodes that are off for 130 s, and three that reboot at once on clocks that have jumped 130 s, have the same disks, clocks and messages. No monotonic clock ran through either gap.
To run the new task within 30 s is to end the old one, since that may never run after it. In the second history the old one is alive, and no jump may end anything early.
`clocks::two_clocks_that_restart_two_days_ahead_skip_no_task_until_it_is_cancelled` plays both histories.

**What was tried.**

| way | the script | why it lost |
| --- | --- | --- |
| `experiments/cancel-what-is-overdue.patch`, the finder's idea: the issuer cancels an overdue task that its device names | passes, in 10 s | That test fails: when the clocks come back, a live task has been ended. |
| [`experiments/two-clocks-skip.patch`](../only-running-time-deletes.md): the device skips on two clocks' word | not run | It ended live tasks in the search. |
| Count a new boot's uptime as time off | not built | The script only renames the boot, so its host's uptime would pass it. After a real cut that is a few seconds. |

**What did change.** The stale task [holds up nothing but its own issuer's tasks](stale-task-blocks-other-issuers.md), it is named, and cancelling it frees the rest.
One former neighbour that stayed up is now enough to end it, [wherever that node is](rebooted-issuer-meets-new-neighbour.md).
