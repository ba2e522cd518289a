# A modem with no airtime left shuts out a metered radio

Found by a tester of the fixes to radios, a model. It was bred by the fix for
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

**Cause.** A metered radio now ranks behind every modem, and a modem made way only when its tries went unanswered. One
that waits for airtime makes no tries, and tries on a crowded channel do not count toward faintness.

**The search's seeds.** Three have a crowded modem at 3 kbit/s beside a satellite. These are the failures in 20 timings.

| seed | 0.5.0 | 0.6.0 | 0.5.0 with no satellite | 0.6.0 with none |
| --- | --- | --- | --- | --- |
| 10500100198 | 0 | 6 | 5 | 7 |
| 10500100424 | 7 | 15 | 5 | 9 |
| 10500100534 | 14 | 20 | 20 | 20 |

So the modem alone is overloaded in both releases, and in the first and last case only 0.5.0 is relieved by the satellite.
The second has a further cause, which is not traced: with its faint and deaf second radio made free, 5 and 16 fail.

**Fix.** The node dates the tasks, alerts and readings that wait for a neighbour on a modem. After 10 s it calls on the
metered radio, and the call asks the peer to rank that radio first for a while. We weighed three other ways, and built none.

- The link could time its urgent lane by itself. But a new meeting's hellos stall there too, so at 1% the two would flap for ever.
- The sender could end the modem's meeting and leave the rest to a challenge. But a peer with no airtime cannot probe.
- A metered radio with no limits could rank first. That pays for everything beside a sound modem.

**Tests.** `tests/daemon/test_metered.py` failed before and passes now. `crates/lab/tests/promises/radios.rs` has a spent modem, a
crowded one, and a backlog that the metered radio bars. Seed 10500100198 failed at 4 of 10 timings, and now at none.

**Cost.** A backlog that would have crossed the modem in 10 to 30 s is now partly paid for, and so is a file that is under way
during the minute. A node learns its neighbour's bar only in a metered meeting, so it may open one in vain each day. Each
call on a metered radio is a byte longer.
