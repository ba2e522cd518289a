# Partly open: a slow crowd's readings are late

**Found by** the tester of the links, a model, in the workloads `slow-crowd` and `late-post`. The test `a_post_that_comes_late_to_a_slow_crowd_has_its_backlog_within_the_promise` also failed on 11 of 16 seeds.

**Cause.** The post's radio is full, and each sender gets a turn every 10 to 20 s. So each needless exchange costs a reading a whole round.

- A reading that had been mirrored was offered before it was sent, and so was the mirror of one that was on its way.
- A holder asked about pieces that only waited for their turn.
- The crowd's leader held a quarter of the backlog and got a sixtieth of the turns. At the end it sent alone, while the post stood half idle.
- The post greeted everybody again in the midst of the drain.

**Fix.** A source sends up to 4 kB of its own readings unasked in the first case, the needless queries and hellos are gone, and a leader gets 16 batches in a turn.

| | before | without the offers | all |
| --- | --- | --- | --- |
| `slow-crowd`, late readings | 210 | 69 | 68 |
| `late-post`, late readings | 39 | 50 | 19 |
| seeds on which the test fails | 11 of 16 | | 1 of 16; 4 of 12 with only the offers and the leader |

Sending a small backlog before a fresh reading gained nothing, and nor did batches of four.

**Cost.** Up to 4 kB of a source's readings can be sent to a node that has them.

**What is left is near the radio's limit.** At 20 kbit/s a node keeps its radio busy for about 82% of the time, or 74 s of the 90.

| airtime at the post, s | `slow-crowd` | `late-post` |
| --- | --- | --- |
| meetings, at 0.42 s each | 29 | 11 |
| readings due by then, at 0.17 s | 24, for 140 | 43, for 250 |
| their notices, and tasks with their receipts | 8 | 8 |
| beacons | 5 | 5 |
| in all | 66 | 67 |

So the links could just carry it, if nine tenths of the air went to those. Requests for credit, acknowledgements and readings that are not yet due take more than the tenth that is left.
Both workloads stay in `tests/bugs/scenarios.txt`. No task is late in either.
