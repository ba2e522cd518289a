# Copy pressure: the tail waited behind links that had gone

Runs are `scenarios/copy-pressure.toml` cut off at 490 or 500 s, unless the text says otherwise. The post is back at 390 s, and the backlog is due 90 s later. Times are seconds after its return.
Two patches have the trace and every trial: [the first round](../experiments/dead-links-first-switches.patch) and [the second](../experiments/fleeting-links-and-switches.patch).

## Where the time went

The last hop of the readings that are due needs 27 s of the post's channel, in full frames. A quarter of them also need a hop that silences the post, which adds about 7 s, and grants add 3. So the least is about 37 s.
On seeds 1 to 3 of 313f14ce, half of the backlog had arrived by 31 to 36 s, 90% by 61 to 67, 99% by 71 to 99, and the last by 93 or later. The post's channel was full for the first 50 s, and nearly so until 70.

Every 4 s we took each reading that was on its way, followed the holds from its holder to the first node that was not held, and looked that node's next hop up in the contacts.
**From 50 s on, often half of them waited behind a next hop that was out of range.** At any moment about 20 of the 170 nodes had such a next hop. Routes with the fewest hops take the longest links, which are the next to break.
A node kept a dead next hop for 4.5 s in the median and 7.9 s at the 90%, and one time in five it had turned to a neighbour that was gone already. One that is held sends nothing, so only missed beacons told it. Its holds stopped all behind it meanwhile.
The earlier attempt had listed holds and custodians as the waits. Those were the symptoms.

Half of all forwarding was also of readings that had arrived before that copy set out. Most came from drones that had left the post's range: all that a node holds counted as wanted while it met the post, and stayed so along its next route.

## Trials

A cell has the times for 90% and 99%, and then the late readings. One run differs from the next by about 5 s, so trust only large steps.

| trial | seed 1 | seed 2 | seed 4 |
| --- | --- | --- | --- |
| none | 66, 99; 325 | 67, 93; 330 | 72, 98; 223 |
| A: probe a next hop that is waited on, and leave it when it stalls | 72, 93; 349 | 60, 80; 9 | 65, 83; 26 |
| B: what was wanted at the last hop is not wanted beyond it, spares never go unasked, and the newest go first | 66, 95; 220 | 66, 98; 314 | 69, 81; 13 |
| A and B | 74, 86; 1 | 63, 84; 4 | 61, 71; 0 |
| **A and B, with the post's inventory in place of queries** | 68, 81; 0 | 61, 77; 0 | 65, 74; 0 |

We then added probes for any reading that waits, 3 s for a custodian that has left, and twice the cost for moving links. On seeds 1, 2, 4 and 8 none was late, and the means were 60 and 75 s.

The inventory had [lost before](copy-pressure-accounted.md), since dead links hid what it gained. It now takes under 1 s of the post's channel, because only holders that do not meet the post fetch it.
With the probes, a dead next hop is kept for 2.0 s in the median and 3.8 s at the 90%. Once the first 10 s were over, at most 21 of some 1,300 partings in a congested run were from a neighbour that was still there.

## What failed

- **A floor of 4% for every governor** collapsed the channel in most of its runs, with thousands late. The governors are needed.
- **Lookups every 7.5 s for young needs** were meant for the task that is late from a holder in about one run in ten. On seed 7001, whose post has 54 neighbours, they made 851 readings late, against 15 without them.
- **A post that keeps 30% of the time** gained 10 s on two seeds of a variant at 1 Mbit/s, where the channel had stood idle while carriers waited for its answers. On seed 7001 it spent that on lookups, and over 1,000 were late. At 50% the channel collapsed.
- **Polling with grants of 8, fewer urgent frames between grants, no copies of tasks for 20 s, rarer receipts, longer queues at relays, faster governors and other turns** gained nothing that we could tell from chance, on three to five seeds each.
- Rounds on an IP channel, and moving the backlog toward the post's last place, were not tried. Copies stop at 42% of a store, so the readings that have no copy beside the post are the youngest. Letting those displace old spares is the cheaper form of the second idea.

## On unused seeds

These are whole runs of the second patch, which differs from what was landed in the 35 s limit on a source's turn and in its older base. Too few were played to show ten in a row.

| seed | half, 90%, 99%, last | late |
| --- | --- | --- |
| 7103 | 32, 60, 83, 85 | 0 |
| 7104 | 41, 68, 84, 85 | 0 |
| 7105 | 34, 63, 85, 87 | 0 |
| 7106 | 33, 68, 84, 88 | 0 |
| 7107 | 45, 71, 78, 89 | 0 |

Seed 7001, cut off at 490 s, has 15 late readings, from 629. It was used to drop the quicker lookups. With those, whole runs of seeds 7001 and 7002 had 610 and 66.

Three variants with the post back at 270 s were played with the quicker lookups still in:

| variant | 99% and late readings, before | after |
| --- | --- | --- |
| 35 drones at 25 m/s, and a reading every 2 s | 69; 0 | 67; 0 |
| 70 drones at 12 m/s, 6% loss and smaller stores | 64; 18 | 53; 6 |
| 1 Mbit/s, 90 sensors and 30 drones, on two seeds | 73; 0 and 85; 89 | 89; 50 and 83; 0 |

## What stands in the way

The post's channel is still full until about 70 s, and the last far readings need 10 to 20 s more. Of its first 90 s, readings take 43 s with the hop before the last, and that is near the least.
Bare acknowledgements and probes take 8 s, receipts 7, lookups and trails 7, and the rest is spread over a dozen kinds. In the first 15 s the post's own hundred tasks leave room for only a third of its best rate.
Where the post has over 50 neighbours, lookups and trails take up to 14 s, since each goes to each neighbour in a frame of its own, and the channel is full to the end. Broadcasting them is the next thing to try.

`rush.rs` stays: without its turns, the holders that an inventory shows the same gap would still race.
`staging` and the overloads that do not recover are on radios of 50 kbit/s, where nothing moves and none of this applies.
