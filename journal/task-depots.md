# Tasks wait on islands

p99 is seconds over the floor, as a mean over seeds: six of fire-day and four of *mid*, which is fleet-day at half the size and
length. All were tuned on.

## The problem

Every hub already got a copy of each task, and the p99 was still 740 s on fire-day and 660 s on mid. So no rule about hubs
could help. The floor also lets a sensor keep a task until another carrier comes by, and we had put that aside as too dear.

## A model first

Endless bandwidth, steps of 4 s, and one store for each island that is large enough:

| who keeps tasks | fire-day 1, 41, 42 | mid 1, 2 | fleet-day 43 | copies of a task there |
| --- | --- | --- | --- | --- |
| hubs | 928, 685, 426 | 525, 505 | 648 | 44 |
| and islands of 16 or more | 928, 685, 207 | 445, 436 | 591 | 54 |
| 8 or more | 928, 685, 59 | 381, 352 | 292 | 77 |
| 4 or more | 773, 75, 0 | 124, 64 | 68 | 125 |
| 2 or more | 5, 0, 0 | 24, 11 | 0 | 187 |

The earlier model had stopped at islands of 8, just before the gain. Small islands matter because there are so many.

## In the node

One sensor of each island, the lowest-numbered, is its depot. Every sensor knows which that is without a word being said.

| | fire-day: p99; MB | mid: p99; MB |
| --- | --- | --- |
| no depots | 744; 569 | 663; 3,457 |
| islands of 4 or more | 302; 660 | 342; 3,973 |
| islands of 2 or more | 95; 690 | 220; 4,184 |
| the same, only by carriers that have had a route to the device | 405; 605 | 565; 3,635 |
| the same, only tasks over 100 s old, and depots never search (islands of 4) | 568; 635 | 435; 3,890 |
| every island, by manifest | 70; 663 | 164; 3,889 |
| the depot drops what a hub knows delivered; no lone sensors | 121; 617 | 171; 3,677 |
| chosen: lone sensors too, depots ask first, the urgent lane | 56; 618 | 104; 3,739 |

The last two rows also have some savings in the link, of a few percent.

I expected a carrier's acquaintance with the device to say where depots matter. It kept a third of the gain. The useful depot is
often far from the device, where the task changes carriers.

**Three bytes in five were duplicates.** Tasks used to be pushed to whoever's Bloom filter lacked them. A filter stands for two
minutes, so a task went straight back to the node that it came from, and each of several partners sent it. That had been so
between hubs all along, and nobody had counted. Tasks now use the readings' manifest and claim, and the filter only shortens the
manifest. Without depots, task parcels on mid 1 fell from 128 MB to 61, manifests included.

**Stale copies in depots searched the mesh and were forwarded**, for 135 MB on mid 1. Notices sent to depots cost as much as they
saved. What worked is a byte in the claim that says "delivered". It needs no signature, since it deletes only copies that
nobody was promised, and goes no further. For it to be said, a hub's wish to a depot leaves out what the hub has let go.

Depots that never search would save 2% more. We kept the search, because the 30 s promise covers every holder.

## A depot's stock must be bounded

At first a depot took every waiting task that reached it. On `fleet-x10` a sensor's mean heap was then 1.66 times fleet-day's and rising, which breaks the rule
that no node's state grows with the fleet. A limit of 256 flows makes it 1.29. On fleet-day 41 that left the bytes and the tasks' mean wait alone, and took
their p99 from 124 to 160 s. Nothing over two hours old is kept either, or tasks for a burnt device would hold the places for weeks.

## Slow radios

| slow-day, six seeds | readings: ratio | tasks: ratio; missed |
| --- | --- | --- |
| before | 1.59 | 1.22; 190 |
| manifests, no depots | 1.57 | 1.27; 234 |
| manifests and depots | 1.68 | 1.20; 180 |
| chosen: manifests in the urgent lane, no depots | 1.58 | 1.23; 190 |

A carrier's radio is full there, so each copy of a task is a reading left behind. Depots are not used over links slower than
about 200 kbit/s. Taking all tasks, or all files, out of slow-day changes the readings' ratio by 0.1 at most: the readings alone
fill the radios.
