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

## A day of `fleet-24h`

The first try, at 6947834, was stopped at hour 15, at 11.7 GB and rising. Its disks grew after the shift changed at hour 8.
We took that for notices that no longer found their way back, then blamed the rule for moving a file's last copy
([routing-downhill.md](routing-downhill.md)). It was both.

Two whole days have since kept every promise. *Before* is 3532528. *After* is 8602636 with the four changes from e0e4f63 to
e395c01, so it has no depots. Both shared a machine with a load average of 10 to 60.

| | peak, GB | wall; processor, minutes | on air, GB | files delivered of 660; mean wait, s |
| --- | --- | --- | --- | --- |
| before | 10.6 | 74; 187 | 112.6 | 654; 1,689 |
| after | 8.1 | 80; 197 | 102.2 | 655; 1,701 |

Means in kB over the two hours that end at each hour. The shift changes at 8 and 16.

| hour | | 4 | 8 | 12 | 16 | 20 | 24 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a sensor's heap | before | 168 | 181 | 209 | 225 | 230 | 241 |
| | after | 173 | 183 | 207 | 215 | 227 | 230 |
| a drone's heap | before | 1,577 | 2,002 | 2,712 | 2,950 | 3,083 | 3,174 |
| | after | 1,451 | 1,499 | 1,769 | 1,834 | 1,879 | 1,919 |
| a sensor's disk | before | 63 | 63 | 166 | 280 | 144 | 290 |
| | after | 62 | 63 | 96 | 108 | 96 | 131 |
| a drone's disk | before | 406 | 390 | 5,538 | 9,371 | 7,021 | 7,303 |
| | after | 390 | 377 | 3,705 | 4,433 | 3,442 | 3,297 |

At hour 24 the process has 6.5 GB, and judging adds 1.6 for a few seconds. The nodes' heaps are 1.2 GB and their disks 1.1. By their
sizes, the airtime rows are about 1.2, the events 0.7 and the messages' numbers 0.6. The rest was not attributed. What bounds the speed is in
[sim-lockstep.md](sim-lockstep.md).

**A hub's heap crept with its notices.** Backtraces of the live blocks of 46 nodes, over six hours, put nearly all of a hub's growth in
its board of notices, which forgot only at 16,384 flows. It now forgets after two hours.

**A sensor's heap still creeps,** by about 1% an hour, with a step at each shift change. In the first six hours it was spread over the board of
128 notices, the buffers that keep a neighbour's longest record, the store's index and a ledger for each issuer. Later hours were not traced.

**Delivered files stayed on their keepers.** A file's notice went back only along a live chain, and after a shift change its source may
never come near its post. It now goes from hub to hub, like a task's. We tried it on the whole fleet for four hours, with the shift changed
after one, and few readings and tasks:

| after four hours | delivered files on disks, MB | undelivered, MB | on air, MB | files delivered of 117 |
| --- | --- | --- | --- | --- |
| before | 173 | 321 | 5,509 | 95 |
| **notices from hub to hub** | 65 | 306 | 4,573 | 94 |
| and up to 32 copies of an old file, not 4 (on a later commit) | 128 | 400 | 5,117 | 97 |

**Undelivered files are the step that remains.** About 20 are under way at any time once drones have left their posts, a few for hours, and an old one lies
on up to 50 hubs. We guessed that a hand-over that is cut loses a piece's last share. That held up one of 22. The others have all their shares, on
carriers that come no nearer. A reading would cross sensors to a better carrier, and a file cannot; that was not tried.

## Ten times the fleet

Seed 41. *One fleet* is the same recipe with a tenth of the nodes and ground, so it has the same patrols and the same join. A sensor's means, in kB:

| | heap after the patrols | control | heap at the end | control | peak of the run, GB |
| --- | --- | --- | --- | --- | --- |
| no depots: ten; one | 89; 84 | 146; 122 | 132; 90 | 242; 139 | 21.1 |
| depots, at ce5aaa1 | 208; 126 | 187; 137 | stopped | | over 42 |
| **depots of 256 flows**, on 221de8b | 163; 126 | 170; 137 | 174; 122 | 288; 175 | 28.3 |
| the last, as a ratio | 1.29 | 1.24 | 1.42 | **1.65** | |

One fleet was not run again with the limit, which changed nothing in the first 1,200 s of `fleet-day`. Against that, which has 122 and 129 kB by then, the
ratios are 1.34 and 1.32. Over all of `fleet-day` the limit took the tasks' p99 over the floor from 124 to 160 s, for the same bytes.

The first whole run broke a promise: see [roll-calls.md](roll-calls.md#answers-from-far-away). The last keeps all of them, in 28 minutes on six threads and
90 of processor time.

### What the join costs

Without depots a sensor sends 17 kB of control in the join of one fleet, 33 in that of three and 97 in that of ten. The answer to a roll call for a far device goes
wherever the call went, so every sensor hears of every such device. In the join of three fleets, the second call was for 657 devices and brought each sensor 396 trails.
Copies that nobody owed made 99% of those calls; an owed one wanted at most 300 of the devices. The trails also fill a sensor's table, and stay.

| option | |
| --- | --- |
| Send a task's notice to standing wishes at once | Tried on three fleets. The second call brought 18% fewer trails, but control rose from 40.5 to 43.7 kB. |
| Spares that can reach the issuer do not call | Not built. A copy that comes to an old path has 30 s, and the issuer's path may be new. |
| Hold answers to batch them | Not built. They would catch their calls later, and near calls would spread. |
| Ask the device's post, and not the mesh | Not built. It is the only one that would stop the cost growing with the fleet. |

## `fire-day` on 1,000 real processes

Seed 51 under `run`, at 1da2c68. The reference judge found nothing broken. Every reading and file arrived, and 1 of 667 tasks was missed.
The p99 over the floor was 492 s for readings and 53 s for tasks, and the ratios were 1.11 and 1.02. It took 0.45 cores, and a node's peak
PSS was 1.22 MB at the median and 4.9 MB at most.
