# A crowd that begins an overload at once

**The problem.** Thirty sources on 250 kbit/s each began to offer their part of five times the channel. Some readings were on one disk for up to 89 s.
[An earlier trial](last-late-copies.md) had divided the 20 s among the neighbours, and gained nothing. We had blamed the first two seconds, before any source has measured its rate.

**That guess was wrong.** A count for each second showed 1,100 readings accepted in those two seconds, which the channel carries in 17 s, and 1,900 more in the next eight. Sources went on accepting for two reasons.
Each took 45 readings for a slight load, since no contenders were known yet. And once its round trip had grown in the queue, it took its link for far and the air for idle, until its radio had found the channel shared.
The earlier trial also divided by the neighbours, of which a node in a crowd meets only a few.

So a source now goes by how many its radio *hears*, if those are over eight. The figure is the longest that a reading was on one disk, in the best and the worst of six timings of 100 s.

| trial | 30 sources, 2 times the channel | 5 times | 20 times | 15 sources, 5 times | 12 at 50 kbit/s, 5 times |
| --- | --- | --- | --- | --- | --- |
| none | 31 to 40 s | 53 to 89 | 96 to 99 | 25 to 38 | 84 to 93 |
| A: a crowd counts as contenders for what is slight (two timings) | | 57 to 71 | | | |
| B: a crowd counts as full air (two timings) | | 36 to 40 | | | |
| C: the first 2 s allow a source its part of the 20 s (two timings) | | 65 to 73 | | | |
| A and B | 16 to 19 | 23 to 29 | 67 to 99 | 19 to 28 | 22 to 34 |
| A, B and C | 16 to 19 | 23 to 29 | 32 to 40 | 19 to 28 | 22 to 34 |
| A, B, and C with half that part | 14 to 21 | 17 to 27 | 16 to 21 | 16 to 22 | 22 to 31 |

**C lost.** It mends large batches too, but a lone source in that crowd then takes only 27 readings of 300 bytes at once, where it took 1,600.
`an_overloaded_channel_leaves_no_backlog_on_one_disk` and `a_crowd_that_one_truck_holds_drains_through_another` both demand that it takes a batch, and failed.
Thirty batches of 100 need 46 s of this channel, so no allowance satisfies both. Only asking the neighbours before a batch could. The patch is `experiments/crowd-shares-the-first-seconds.patch`.

## The rest of the overload

With A and B, the test of 400 s still failed, at 30.1 s. The worst waits now came minutes after the onset. Each source kept about 10 s of its readings waiting, and some waited three times as long for their turn.
These are eight timings of 400 s, with thirty sources at five times the channel.

| with A and B | longest wait | readings accepted |
| --- | --- | --- |
| nothing more | 25 to 33 s | 27,400 |
| D: in a crowd that is known to be full, half as many may wait | 23 to 87 s | 23,100 |
| D, with a quarter | 23 to 65 s | 23,500 |
| E: in a crowd, the rate counts after 0.9 s in place of 2 (three timings) | 24 to 34 s | 27,400 |
| D and E (chosen) | 16 to 22 s | 25,000 |
| D, and a quarter of C's part for all but a first batch | 15 to 23 s | 24,700 |

D alone mends the later waits, and leaves the onset worse at one timing, for a reason that we did not find. The last row is as good as the chosen one, but would refuse a lone source that sends its batch one by one.

**Cost.** A crowd in a lasting overload delivers about 9% fewer readings.

**Left.** Large batches in the same second are late, and `nor_if_each_of_them_begins_with_a_large_batch` is expected to fail. A dozen sources at 50 kbit/s still reach about 40 s. Eight sources or fewer, and modems, are as they were.
