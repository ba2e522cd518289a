# Partly open: an overload on IP radios feeds itself

**Found by** the search of overloads, in seeds 2000007014, 2000007015 and 2271000013 among others.

**Showed as** meshes of 120 nodes or more on one slow channel that stayed full for minutes after the overload, or for good.

**Cause.** In 200 s of seed 2271000013, nodes sent 70,000 datagrams for about 26,000 records, most of them routing. They suspected 120 honest neighbours because receipts were late, and each suspicion brought retractions and lookups.

**Fix.** Two rules that were kept to other meshes now hold here too. The waits for an answer stretch as the free air shrinks, as on modems. A crowd that holds a radio back makes it *contested*, so that records share frames and acknowledgements wait for a ride.

Each cell has the messages that missed the minute, and those that never arrived.

| seed | before | longer waits alone | fewer frames alone | both, as chosen |
| --- | --- | --- | --- | --- |
| 2000007014 | 116, 0 | 88, 0 | 98, 0 | none |
| 2000007015 | 17, 0 | 9, 0 | 25, 0 | none |
| 2271000055 | 22, 0 | 2, 0 | none | none |
| 2271000013 | 98, 86 | 95, 54 | 92, 74 | 96, 39 |
| 2399000002, not tuned on | 83, 82 | | | 69, 0 |

**Test.** The first two seeds are in the range of overloads that `tests/bugs/test_search.py` plays, and are no longer excused.

**What failed.** The second rule first held for any radio that was held back, in a crowd or not, and the third column is of that form. With it 2271000013 delivered everything, and 2 of 24 unused seeds failed in place of 3. But among six nodes a second copy then took 34 s, and two tests of custody failed.
Stretching the waits only below a fifth of free air lost most of the gain. Dropping the tables of sensors, or pacing lookups as on modems, made some seeds worse.

**Cost.** On a full channel, a relay that discards messages can take up to eight times as long to be suspected. With the first form of the rule, one seed of `copy-pressure` had 290 late readings in place of 223, which is within chance.
On one of `heal-storm`, the p99 over the floor went from 10 to 13 s for tasks, and from 54 to 51 s for readings.

**Still open.** Seed 2000007019, with 300 nodes at 50 kbit/s, never recovers. `copy-pressure` still misses the 30 s, and [the arithmetic](../copy-pressure-together.md) does not excuse it: its backlog needs about 53 s of the post's air, and the promise allows 90.

## Two side effects

The longer waits at first held on every IP radio. Uneven delay also lowers the pace, so in case 15892 a source with three neighbours refused readings for over 30 s at 2 timings of 400,
against none before. They now hold only in a crowd.

The rule that sends pieces again past a poor link brought back the overloads of 2000007014 and 2000007015, since every link of a full channel looks poor. It no longer acts on a crowded channel.
That mended the first. The second is marginal, and is listed again.

## Fewer meetings, tried and not landed

The meshes that never recover have never finished starting. Minutes after the overload they still begin 100 to 300 meetings a minute that nobody has asked for, and each brings a handshake and a table of sensors.
On a full channel beacons go missing, so many say that they hear only a few, and are met unasked. The cells are as above.

| change | 2000007015 | 2000007019 | 2000007067 | 2271000013 | 2271000030 | 2271000039 | 2271000053 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 30, 0 | 80, 77 | 63, 37 | 93, 58 | 70, 0 | 121, 100 | 32, 0 |
| `is_hub_of` only for a node that hears over 24 | 37, 0 | 79, 78 | 58, 0 | 87, 18 | none | 123, 112 | 34, 0 |
| and `WITNESSES` = 2, `WITNESS_HEARS` = 4 | 61, 0 | 79, 69 | 57, 0 | 89, 0 | none | 117, 96 | 13, 0 |
| and lookups paced by the free air, with longer waits among over four | 32, 0 | 77, 0 | 50, 0 | 77, 0 | none | 118, 95 | 27, 0 |
| instead, fewer meetings only once the radio is held back | 32, 0 | 79, 75 | 63, 41 | 91, 69 | none | 124, 104 | 33, 0 |
| instead, no tables of sensors on full air | 28, 0 | 80, 76 | 62, 8 | 94, 85 | 273, 0 | | 35, 0 |

The fourth row is the one to take further. It changes whom every IP mesh meets, and was not checked on the search or the reference workloads. Six of the seven seeds still miss the minute with it.
[A patch](../../experiments/saturation-and-overload-knobs.patch) has the other switches. That row is the third with `K_PRESS=0.05 K_HEARD=4`.

Of the 100 unused seeds from 2291000000, 11 fail without those changes, and three of them never deliver everything.

## Two causes that the switches had hidden

Counting the records and datagrams of each minute showed more than the switches had.

**Fixed sensors took themselves to roam.** In seed 2291000015, 284 of 300 did, because the overload had kept them from hearing their neighbours in their first 15 s. Every node gives a roaming sensor a copy of whatever has no route, so nine tasks drew 4,040 offers in 200 s.
A sensor in a crowd now never roams. Among a few it still does, since there it may be the end of a link that comes and goes.

**Handshakes were sent long after their callers had given up.** In seed 2291000095 a node answered a hello after more than 100 s, and then repeated its offer to a peer that ignored it. The post spent every other turn on such offers for minutes.
We let such an offer lapse once its peer would have asked again. **That did not land,** so this cause is still open.

Two of the earlier switches became rules for a crowd on a *slow* radio, whose frames take over 15 ms. Lookups are paced by the free air, and the waits stretch however few are met.
A third, by which a node beside such a crowd meets only three unasked, **did not land** either.

| rules | 2000007067 | 2291000015 | 2291000095 | 2271000013 | 2000007019 |
| --- | --- | --- | --- | --- | --- |
| before | 63, 37 | 96, 90 | 92, 81 | 93, 58 | 80, 77 |
| only no roaming, for any sensor | 61, 26 | 91, 0 | 91, 49 | 92, 0 | 77, 75 |
| **as landed: no roaming in a crowd, paced lookups and longer waits** | 62, 18 | 91, 0 | 90, 4 | 92, 0 | 80, 66 |
| all five | 18, 0 | 87, 0 | 91, 0 | 44, 0 | 77, 0 |
| but sensors roam | 32, 0 | 96, 82 | 89, 0 | 84, 0 | 77, 0 |
| but offers never lapse | 50, 0 | 86, 0 | 90, 4 | 52, 0 | 77, 55 |
| but lookups are not paced | 32, 0 | 85, 0 | 91, 0 | 26, 0 | 78, 46 |
| but eight are met unasked | 57, 0 | 84, 0 | 91, 0 | 93, 0 | 82, 0 |
| but the waits stretch only with over eight meetings | 19, 0 | 82, 0 | 89, 34 | 62, 0 | 77, 61 |
| and no tables of sensors on full air | 30, 0 | 60, 0 | 82, 0 | 30, 0 | 77, 23 |

These five seeds were tuned on, and each cell is one run. [A patch](../../experiments/slow-crowd-switches.patch) has the switches.

These are the first 30 unused seeds from 2456000000 that have 120 nodes or more at 50 kbit/s.

| | miss the minute | never deliver everything |
| --- | --- | --- |
| before | 15 | 7 |
| as landed | 13 | 5 |
| all five | 13 | 3 |

Of 60 unused seeds of all sizes from 2455000000, one missed the minute before, and none with all five rules.

**Tests.** `test_a_slow_crowd_delivers_everything_after_an_overload`, and unit tests in `roaming.rs` and `talk.rs`.

**Cost.** In a crowd, a message with no route no longer gets an early copy across a fixed link that has just come up. It takes the [other ways](../stranding.md), as across a link that was there at the start.
On a full and slow channel, a task's lookup can wait longer.

| one run each: before; with all five rules | tasks' p99 over the floor, s | readings' | MB |
| --- | --- | --- | --- |
| `camp` | 1.2; 1.2 | 3.7; 3.7 | 0.96; 0.96 |
| `overrated` | 1.6; 1.4 | 1.6; 1.6 | 2.35; 2.36 |
| `fringe` | 0.9; 1.2 | 52; 51 | 37.2; 37.4 |
| `valley` | 3.1; 3.1 | 3.1; 3.5 | 4.83; 4.82 |
| `staging` | 29; 28 | 87; 86 | 1.53; 1.45 |
| `chaos` | 3.2; 3.3 | 386; 386 | 96; 98 |
| `slow-day` | 1,570; 1,652 | 2,229; 2,238 | 212; 211 |
| `scenarios/copy-pressure.toml`, at its own seed | 29; 25 | 97; 88 | 134; 138 |

The reference workloads have seed 77001. `slow-day` has 1,639 late readings before and 1,709 after, and `copy-pressure` has 303 and 98, which is within chance.

**What failed.** The two rules of the link each broke tests in `crates/link/tests/link`, too late to mend. With the lapse of offers, a hub with a crowd spins, probably on a deadline that has passed, and strangers meet more slowly.
With fewer meetings, three tests of a hub and its crowd fail, which was not traced. They are `K_R2` and `K_R4` in the patch, and are the ones to take further.

Holding back copies for sensors while the air was full gained less than ending the roaming. Giving up the tables of sensors helped four seeds and hurt one, and was not landed.

**Still open.** Such meshes take minutes, not one, and five of the 30 had not delivered everything when their case ended.
