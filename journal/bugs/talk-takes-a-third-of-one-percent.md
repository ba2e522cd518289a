# Beacons and reveilles take a third of a duty cycle of 1%

**Found by** the second reader of the changed tests, a model. Seeds 10023100162 and 5000000077 ended with messages on their way more often than under 0.5.0.

**The cause.** Larger savings had cost a tenth of the earnings: with the old shares, the first seed passes all of 20 timings. Its relay, a drone, sent for 22.3 s in all.
Beacons took 3.6 s of that, though its frames showed that it was there. Reveilles took about as much. Eight in a row spent all that it earned in 150 s.

**The fix.** A frame that takes the last of the savings stands in for the next beacon, for up to five pauses. A radio owes no more reveilles than it earns in a minute.

| timings of 60 that fail | 10023100162 | 5000000077 |
| --- | --- | --- |
| 0.5.0 | 6 | 4 |
| before | 30 | 12 |
| fewer beacons | 16 | 8 |
| and at most three reveilles owed, on every radio | 2 | 8 |
| of 40 unused timings, before and with the fix as it is | 20, 5 | 6, 1 |

**The test** is `beacons_and_reveilles_leave_a_relay_at_one_percent_the_airtime_for_four_small_files`. Both seeds stay listed, since they still fail about as often as under 0.5.0.

**The cost.** A radio that has no airtime left tells of a new route or a parting up to five pauses later. A sleeper that misses three reveilles at 3 kbit/s and 1% waits longer for the fourth.
Late second copies are no rarer. [The other trials](../every-second-copy.md#trials) gained less.
