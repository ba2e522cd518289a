# A modem with no airtime left shuts out a metered radio

Found by a tester of the fixes to radios, a model. It is open, and was bred by the fix for
[a barred reading that never took the modem](barred-reading-never-takes-the-modem.md).

**How it showed.** Two real nodes shared a sound metered radio with no limits, and LoRa at 5,470 bit/s. The sensor sent
five alerts of 200 B.

| nodes | result |
| --- | --- |
| 0.5.0, at a duty cycle of 1% or 2%, after a restart | all in 0.2 s |
| 0.6.0 at 1% | three in 50 s |
| 0.6.0 at 2%, once the modem has met after a restart | none in 50 s |
| the same at 10% | all in 25 s |
| the same with no duty cycle | all in 4 s |

**Cause.** A metered radio now ranks behind every modem, and a modem makes way only when its tries go unanswered. One
that waits for airtime makes no tries, and tries on a crowded channel do not count toward faintness.

**The search's seeds.** Three have a crowded modem at 3 kbit/s beside a satellite. These are the failures in 20 timings.

| seed | 0.5.0 | 0.6.0 | 0.5.0 with no satellite | 0.6.0 with none |
| --- | --- | --- | --- | --- |
| 10500100198 | 0 | 6 | 5 | 7 |
| 10500100424 | 7 | 15 | 5 | 9 |
| 10500100534 | 14 | 20 | 20 | 20 |

So the modem alone is overloaded in both releases, and in the first and last case only 0.5.0 is relieved by the satellite.
The second has a further cause, which is not traced: with its faint and deaf second radio made free, 5 and 16 fail.

**Test.** `tests/daemon/test_metered.py` is expected to fail. Release 0.5.0 passes it.

**Ways to mend it.** Neither has been tried. A modem could make way once an urgent message has waited for airtime. Or a
metered radio could rank last only if it bars a class or has an allowance, which pays for messages beside a free path,
as 0.5.0 did.

**A lead from reading the code.** `cost::is_paid` goes by whether a price holds an odd number of 50 s. A free route of 50
to 100 s thus passes for a paid one, and a paid one with as much airtime for a free one. A link to a node that saves
power counts 12 times, so a few such hops on LoRa suffice. Queries along such a free route end up 14 times further apart.
