# One holder sends: a trial that did not pay

In `scenarios/copy-pressure.toml` [many copies race](copy-pressure-drain.md) once the post is back. In this trial sources go first, 5 s later for each hop, and without a query. Other holders wait
for 55 s. A giver whose custodian flies off rests, a gap of under 10 s starts no copies, and nothing takes a detour.

The table counts the readings and tasks delivered in the first 80 s after the post is back, on seed 1, with the rules on at every node. About 17,000 are due in 90 s.

| | delivered | tasks late |
| --- | --- | --- |
| none | 3,000 | 0 |
| no detours alone | 4,800 | 0 |
| the trial | 7,600 | 0 |
| and readings leave no trails | 5,700 | 1 |
| and no task is copied for 40 s; for 90 s | 9,000; 11,600 | 5; 6 |

Copies of tasks, and the lookups and trails that they cause, take much of the channel. But stopping them broke the tasks' promise.
Before routing's talk was paced, the trial with detours gained nothing: 12,400 to 13,300 readings were late, against 12,900, and forwarded bytes rose from 33 to 80 MB.

A rest of 55 s would cost a lone drone its whole pass. So the finished version applies only where 14 carriers have come within five minutes. On the unused seeds 20001 to 20003 it left
12,387, 12,949 and 8,633 readings late, and three tasks on the first. A build without it left 12,036 and no task on that seed. That comparison is not clean: the table and the build without it had
routing's paced talk, and the finished version did not yet.

It was not kept then. It has since been kept [together with other changes](copy-pressure-together.md).
