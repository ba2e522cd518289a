# Work follows what has changed

## The problem

A post with 40,000 waiting tasks stalled for 41 s on one order, and stayed at 100% for minutes when 200 sensors joined. Profiles of real processes showed
one kind of fault in many places: an event read every flow. `sim` gives processors no time, so it had shown none of them.

## What was chosen

| change | what it replaces | its gain by itself, in visits to flows |
| --- | --- | --- |
| A census of the flows | scans in admission, eviction, the memory budget, ports, partings and idle meetings | an order of 3,000 that fills a store: 2.6 million, then under 150,000 |
| A survey in slices, and a limit on plans between polls | planning every flow at each hello | one datagram at a post with 12,000 tasks: 307,000, then under 12,000 |
| A batch keeps its merged predecessors | listing and sorting them for each task | 2,000 tasks for one device: 2.0 million, then under 100,000 |
| The search for a page goes on where it stopped | reading the store for each page of 64 | 8,000 tasks copied to a truck: 2.25 million, then 1.35 million |

Three more were not measured alone: inquiries have a schedule, readings are listed by post and not by every destination, and the daemon submits a batch of tasks for many devices in parts.

The table of flows counts a flow out of the census whenever it lends it for a change. Running totals at each place that changes a flow were rejected unbuilt, since there are dozens of
such places and one that forgot would be a silent error. A store that fits in one slice is planned as before, and the digest of seeds 0 to 59 did not move.
The cost is that most seeds do not reach the survey, and that in a large store a change takes seconds to reach the last flow. A meeting also seeks its questions for tidings among only 4,096 flows, in turn.

## On real processes

Each job ran three times, in turn with 0.4.0. The new build used the dev profile, and the machine had a load of 40 to 130 on 32 cores, so stalls include waiting for a core.

| job, with 40,000 devices | 0.4.0: processor; longest stall | now |
| --- | --- | --- |
| an order at a nearly full post | 76 to 127 s; 59, 90 and 133 s | 1.7 to 2.1 s; 19, 32 and 45 ms |
| 10,000 tasks for one device | 1.5 to 1.7 s; 1.4, 2.5 and 3.0 s | 0.34 to 0.38 s; 0.30, 0.32 and 1.1 s |
| 200 sensors join, first minute | 31 to 54 s; 4.1, 4.6 and 6.7 s. At least 10 of 12 alerts are undelivered | 16 to 18 s; 0.4, 1.0 and 3.1 s. Every alert arrives |
| all tasks expire, second 12 s after the order | 56% to 91% busy | 13% to 29% busy |

The longest stalls of the join all came in the seconds in which its 200 processes started. At a load of 15 to 30, one run of 100 s stalled for 77 ms at most.

## Wrong guesses

One datagram still cost 28,000 visits after the survey. The first guess was the clock's news, which touches every flow. But 27,000 remained without it.
Each new sensor becomes the chosen mirror, and the one before then took an empty turn for every flow. After that 16,000 remained, because a hello paid for recounting all that a survey had touched.

A post with a console took 14 to 18 s to start, and the flows had no part in it. The reader of positions matched each column's name afresh for every question. It now takes 4.6 s, against 1.9 s in 0.4.0.

## What is left

- With the processor free, the post fills its radio with the pieces of its 40,000 tasks for over two minutes. In a run of 240 s, all 1,552 readings arrived, but 268 were late.
- A batch for one device is signed in one step, since a refusal must hold up the rest of it, and only the node can tell a repeat.
- `status` takes 35 ms for 40,000 flows, against 45 to 64. It, the adoption of orphans, the clock's news, each announcement and a port's backlog still read every flow once.
- A sensor's heap for 36,000 announcements fell from 17.8 to 10.8 MB by keeping each certificate once. The target of 3 MB cannot be met by packing, since the keys and
  signatures alone are 5.8 MB. Keeping only hashes was rejected unbuilt: a post behind such a sensor would never learn of the newcomers. It needs a way to fetch a decree through a node that lacks it.
