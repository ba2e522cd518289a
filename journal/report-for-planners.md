# A report that answers a planner

**Problem.** The report led with the p99 wait over the floor. One plan showed "1.56 s" when its readings took 363 s: the mesh was nearly
perfect, and the plan was bad. The figure also left out every message that the links could not have carried, so a plan that stranded
half its sensors looked better for it. Nothing said where messages waited, or why.

**Real waits.** They run from when a message was due, and count all of them. One that never arrived has no wait. To call it infinite would make
every p99 "never" in a run whose traffic lasts to the end, and to drop it flatters. So it waits until the end, and a quantile is marked ≥ unless it
would be the same if none of them ever came. Targets have the same trap: to count the last minutes' messages only where they have
arrived keeps the quick ones and drops the slow. They count all together or not at all.

## Why a message waited

Three ways to learn where it was:

| way | why, or why not |
| --- | --- |
| play the run again, following the messages that proved slowest | exact, but doubles the time |
| have the node report each piece that it stores | exact, but puts a hook on the hottest path, and keeps five records for each of 11 million messages |
| **read every node's holdings now and then, and keep the changes** | coarse, but touches no node code and leaves the digest the same |

Only the last was built. A look waits until three events have been run for each holding that the last one read, so its cost is bounded by construction.
By `perf`, one run each, the looks and the whole report take 1.9% of the simulator's time on `misleading-shift-change.toml`, and 0.6% on 15 minutes of the
fleet on ideal radios. That page of 4,162 nodes opens in under a second.

"What was it doing at each moment" gives a useless answer: a message that missed its drone then spends an hour with "no path", and
the cause was the ten seconds before. So each look asks when flooding from the holders would deliver it. That time starts at the floor and ends at the
delivery, and each rise is charged to what was in the way at that moment. The parts add up to the wait, which the tests assert.

Wrong at first: the millisecond of a commit was shown as "not accepted: the node was down"; and "a full radio, 47 minutes" read as if it had been full that long,
when it had been full for one contact. A radio counts as busy from 60%, because in the demo nodes hold a loaded channel at 61 to 79%, and queue behind that.

## Blaming a link

The busiest radio cannot be the test. `heal-storm.toml` on real radios once delivered a tenth of its readings with its channel at 82% and 900,000 datagrams
dropped from queues; a planner who was told to buy faster radios would have been misled. So the test uses nothing that the nodes sent. For a cut and two moments,
it sets the payload accepted after the first and promised by the second against what the cut's radios could carry. A least cut of the late traffic proposes
the cut; it is only a guess, since any cut gives a true bound. The deadlines are the checker's own, so that a drone's brief pass, to which the promise does not apply, is not called too small.

| workload, seed 1 | late readings | what the summary says |
| --- | --- | --- |
| `heal-narrow` | 41.6 MB | the narrow link: 58.4 MB had to pass and 19.9 could, so 38.5 MB had to be late |
| `satellite` | 941 | no link: the hop could carry 2.5 MB in the 90 s, and the backlog is 1.8 MB; the nodes took 107 s |
| `slow-day` | 806 | no link found; only the busiest radio |
| 300 sensors in three areas, two drones, 250 kbit/s | none | nothing |

The bound ignores that radios on one channel silence each other. Only radios that all hear one another are sure never to send at once, and
those sets are small. So on a shared channel a real shortage can go unnamed; the summary says "no link was found", not that there is none.
