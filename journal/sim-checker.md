# What the checker looks at, and what it excuses

## The problem

A checker that raises false alarms gets ignored, and one that excuses too much proves nothing. It must also judge a
million messages in seconds, for simulated and for real runs.

## Decisions

**Excuses come from the workload, never from a node.** A node that says "in doubt" is not believed: the checker works
out from the faults whether that message could have been on the lost disk. This is how the search found messages
put in doubt that were accepted a minute after the loss.

**Messages are known by their bytes.** The first four hide the message's number and the rest come from the seed, so a
delivery is checked without trusting the id that comes with it. Skips and reports have only an id, which may be learnt
later or on another machine, so they are matched when the record is made.

**Custody is read from disks.** The simulator copies a node's disk, cuts the copy's power and opens it with the real
recovery code. Asking the running node would be cheaper, but could not see a missing sync. Each look reads a whole
store, so only small runs get one at every step.

**Copies are asked of running nodes.** The first version read them from disks too, and could never have failed: a
disk does not say which pieces are routing copies. Lowering the bound to two now fails 546 of 2,000 seeds.

**The floor is two sweeps over eras.** Time is cut where links change. A sweep backwards serves every message to a
busy node, and one forwards every message from one.

## Against the reference judge

We ran both on the record of a throwaway node that only broadcast its latest messages, on `chaos` seed 1. Every wait
and floor that the summary prints agreed.

| Finding | Judge | Checker |
| --- | --- | --- |
| Kept waiting by a source with room | 9 | 9 |
| No expiry report | 822 | 822 |
| Task out of order; ran past a gap | 1; 82 | 1; 82 |
| No final expiry report | 375 | 375 |
| No receipt | 94 | 95 |
| Reading late | 6,312 | 6,313 |
| Task late | 414 | 379 |
| Lost | 12 | 0, then 12 |

The lost messages showed a real hole. Any two disks lost close together excused a loss, even if the message could not
have reached the second. The checker now asks whether it could. We did not trace the 35 late tasks.
The judge also checks that a record is physically possible, and the checker does not.

## False alarms so far

| Alarm | Cause | Repair |
| --- | --- | --- |
| "Expired early", seed 3863 | A planted write error restarted a node while its clock was wrong, and the checker did not know of the restart. | Such restarts are given to it as kills. |
| "Owed by no synced disk" | Two-byte bodies cannot carry a number, so the running simulator had not matched their delivery. | The finished record decides. |
| "Never settles", seed 514 | The case sent a file larger than its destination's store. | Cases keep a message under a third of that store. |
