# What a node uses over a day, and in a fleet ten times the size

## The problem

A node's memory and disk should be flat over 24 hours, the simulation of that day should fit in 16 GB, and a sensor of
`fleet-x10` should use at most 1.5 times the memory and control bytes of one in `fleet-day`. The simulator could show
none of these: thousands of nodes share one heap.

## How to count a node's memory

| option | |
| --- | --- |
| Each structure reports its size | Touches every crate, and is silently wrong once someone adds a field. |
| Count a thread's allocations around each call to the node | Requests are made outside and freed inside, and replies the other way, so the count drifts. Drift is what we are looking for. |
| A heap of mimalloc's for each node | Each takes a page for each size of block, times 40,000. |
| **Write the owner after each block** | Exact wherever the block is freed. It costs 8 bytes a block and about 3% of the time, so only `--footprint` does it. |

The others were not built. To find what grew, a throwaway patch kept a backtrace for each live block of five nodes.

## A day of `fleet-24h`: not flat, and not finished

Means in kB, at 6947834. The shift changes at hour 8.

| hour | 2 | 4 | 6 | 8 | 10 | 12 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a sensor's heap | 189 | 206 | 219 | 229 | 252 | 286 | 290 |
| a sensor's disk | 68 | 69 | 65 | 66 | 180 | 316 | 480 |
| a drone's heap | 1,891 | 2,539 | 2,557 | 2,771 | 3,290 | 3,862 | 3,568 |
| a drone's disk | 673 | 1,361 | 722 | 848 | 4,138 | 6,904 | 8,721 |

We stopped it at 15.4 hours, after three hours of processor time, at 11.7 GB and rising by over 1 GB an hour. It would
not have fitted in 16 GB. A mesh of 262 nodes with the same traffic and shifts did finish its 24 hours, with every
promise kept and disks flat at 45 to 52 kB a sensor.

**The disks grow with files, after a shift change.** We first took it for notices that no longer found their way back.
A mesh of 846 nodes, at 1dc1b54, tells the two apart:

| after 19,200 s | files delivered | their mean wait; floor, s | a sensor's disk, kB | a drone's |
| --- | --- | --- | --- | --- |
| no shift change | 32 of 32 | 125; 108 | 105 | 1,115 |
| a shift change at 600 s | 20 of 32 | 4,390; 777 | 202, rising | 4,322, rising |
| the same with no files | | | 82, flat | 712, flat |

A drone's photographs go to a post that is no longer on its round. They take far longer than the links require, and
fill stores meanwhile. Why routing does so badly with them has not been traced.

**The heap creeps by a few percent an hour, and we found no leak.** What grew was caches filling towards their bounds,
such as a carrier's notices and sessions, and buffers that keep the size of their worst moment. The largest of those was
the queue of records for a fixed neighbour, 100 kB on one sensor. It now shrinks when it empties, which took the largest
sensor of the small mesh from 341 to 278 kB after 12 hours, and the mean from 162 to 152.

## Ten times the fleet

A sensor's means after 1,200 s of patrols, seed 1, at 6947834:

| | `fleet-day` | `fleet-x10` | ratio |
| --- | --- | --- | --- |
| heap, kB | 71.9 | 73.9 | 1.03 |
| control bytes sent, kB | 60.7 | 74.5 | 1.23 |

The patrols take 14 minutes of processor time and 13 GB. The final join of all 41,620 nodes has still not been played
to its end. At first it made no progress, because every holder's search crossed the whole mesh
([roll-calls.md](roll-calls.md)). At 684c7c5 its first 20 s delivered 99.1% of all messages, for 28 kB of control from each
sensor and a heap of 118 kB. But they took about 20 minutes and 19 GB on the one core that a connected mesh uses, and
we stopped it in the next 10 s.

## `fire-day` on 1,000 real processes

Seed 2 under `run`, at 6947834, for 63 minutes on a busy machine. The reference judge found nothing broken. Every
reading and file arrived, and 5 of 667 tasks were missed. The p99 over the floor was 473 s for readings and 357 s for
tasks, and the ratios were 1.14 and 1.07. It took 0.40 cores, and a node's peak PSS was 1.06 MB at the median and 5.0 MB
at most.

## After files were let down a gentler slope

The cause of the growing disks was the rule for moving a file's last copy ([routing-downhill.md](routing-downhill.md)). At 5e9c99b the mesh
of 846 nodes has a sensor's mean disk at 97, 103, 159, 151, 95 and 100 kB every 3,200 s, and a drone's between 1.5 and 3.3 MB, with no
trend. The whole day was not run again.

`fleet-x10` seed 41 at e879072 played its patrols in 5 minutes on 8 cores, and the first 50 s of its join in the next 45. By then
1,763,720 of 1,767,067 messages had arrived. It was stopped there.
