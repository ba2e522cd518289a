# Partly open: copy pressure hardly drained

**Found by** our own scenario, `scenarios/copy-pressure.toml`.

**Showed as** a post that took in about 50 readings a second once it was back, where the sensors send 40. At the end of the run 5,700 had not arrived. On some builds ten tasks were late too.

**Cause.** Backpressure came too late. A relay held a neighbour only after taking its pieces, and only for that meeting. Drones begin 14 meetings a second between them, and each let a window of offers through.
A relay's queue was 600 ms of its link's rate, of which it got a thirtieth. Whoever was held took a detour, and went on asking. All of that silenced the post for two thirds of the time, and tasks waited for the same air.

**Fix.** On a radio whose channel a crowd shares, for readings alone:

1. A relay with a full queue holds a neighbour at its first offer, and refuses the offer.
2. It does the same at a query, and one that is held asks nothing more.
3. One that is held takes no detour. This [made others late](crowd-waits-behind-one-trucks-backlog.md), and was undone.
4. The queue is 16 kB.

These figures are from a shorter scenario, with the post back at 210 s, and 13,300 readings by 330 s. Runs differ by about 700 by chance.

| changes | delivered by 330 s | MB |
| --- | --- | --- |
| none, three seeds | 6,836, 6,999, 8,133 | 138, 145, 135 |
| 1 | 9,365 | 123 |
| 1 and 2 | 11,756 | 106 |
| 1 and 3 | 11,114 | 114 |
| 1, 3 and 4 | 11,627 | 100 |
| 1, 2 and 4 | 11,919 | 98 |
| all, three seeds | 12,815, 12,910, 13,276 | 99, 107, 98 |
| as kept: no 3, and 2 only when every way holds | 9,605 | 106 |

With all four, the whole scenario delivered every reading on seeds 1 to 5, with 168 to 184 MB on air where seed 1 took 308. As kept it does so on seeds 1 and 2, with 196 and 207 MB. No task is late in any of those runs. Nor was one on seed 1 just before, so that may partly be chance.

**Test.** `storms::every_message_has_arrived_by_the_end_of_copy_pressure`. It replaces one that asked, of the shorter scenario, for 1.5 deliveries to each new reading in the first 90 s.
That passed with all four changes, and reached only 1.2 once the third was undone.

**Cost.** A backlog that has been held must ask again before it moves.

**What failed.** The first version went by whether any of a node's radios was in a crowd. That took the detours from trucks' trunks too, and the slowest readings of the reference `real-storm` took 287 s, not 116.
Going by each radio's last sample alone lost half of the gain, since a new neighbour offers before its first sample. These gained nothing: queries that wait 8 s, polling among many hubs, grants of eight frames,
150 ms between acknowledgements, a dearer price for short frames, and no queries at all from one that is held.

**Still open.** About 10,000 to 15,000 readings miss the 30 s, and the last comes about four minutes after the post is back. The promise needs 190 a second, or 5.3 ms of the post's channel each. With all four changes it took in about 130.

| a minute of the post's channel, in mid drain | s |
| --- | --- |
| 2,500 full frames of readings | 14 |
| 12,000 other frames to and from the post, mostly acknowledgements, at 1 ms each and their bytes | 16 |
| silenced by the hops before the last, and by the drones' routing | 24 |

So arithmetic does not excuse it: the first row alone would need a third of the channel. What is left is the price of small frames, which would take a link that batches across neighbours.
