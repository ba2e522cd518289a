# Copy pressure: the changes, together

## The problem

In `scenarios/copy-pressure.toml` half of the readings missed the 30 s. A study had foretold that no single change would mend it, and we had then built [three](receipts-held-back.md) of [its](one-holder-sends.md) [changes](cost-of-a-hop.md) apart.

The post must take about 18,000 readings, which need 29 s of its radio in full frames. Acknowledgements add 5 s, and the hop before the last about 19, since it silences the post too. So about 53 s is the least.
We listed every datagram in the 90 s after the post is back, on seed 1. The table has the seconds of air in those that began or ended within the post's range. Some of them overlap.

| use | before | first trial together |
| --- | --- | --- |
| readings | 28 | 53 |
| bare acknowledgements | 34 | 10 |
| probes and requests for credit | 18 | 14 |
| routing | 20 | 8 |
| receipts | 8 | 10 |
| all | 139 | 107 |

That trial also spread no tasks. Two thirds of the probes went to peers that had flown off.

## What was kept

1. **Records wait for a frame** on a *contested* radio, and acknowledgements wait for a ride. A radio is contested if it is fast, is in a crowd with carriers, and has met a queue in the last minute.
2. **Few probes** there, for a peer that can move. Each pause is as long as the silence so far.
3. **A rush.** When a route comes to a place that 14 carriers have passed in five minutes, holders take turns, nothing takes a detour or leaves a trail, and a short gap in the route starts no copies.
4. **Hubs do not pass on the post's tasks** among themselves in the first 55 s of a rush. The post still gives them to those that it meets, and every holder still looks for their devices.
5. **A post that was alone looks up its devices at once.** It had waited up to a minute for the next beat, while its mirror spread the tasks. Four in five now arrive within 6 s.
6. **A crowd's taker waits 15 s** for readings that it has asked of one neighbour before it asks another. It had waited 4 s, which is less than a turn.

Waits add up along a path, so the first rule is kept to crowds with carriers, whose paths are short. We found no single rule for all meshes.

## What each gains

Late readings, one run each. A run differs from the next by hundreds by chance, so trust only the large steps. The switches are in `experiments/rush-switches.patch`.

| seed 1, first trial, with the rules on at every node | late | tasks' p99, s |
| --- | --- | --- |
| none | 11,647 | 22 |
| all | 40 to 155 | 19 to 35 |
| without turns for holders | 164; 278 | 24; 21 |
| and with copies in a gap, early queries and new mirrors for spares | 355 | 33 |
| without turns, and with trails and fresh readings first | 242 | 29 |
| without turns, and with detours | 184, and 12 MB more | 29 |
| without turns or the rules for tasks | 623 | 25 |
| all, with the taker's wait of 15 s | 52, from 97 | 25 |

| later trial, with the rules on only where they apply | late on seeds 1; 2 | tasks' p99, s |
| --- | --- | --- |
| no rule for tasks | 1,421; 996 | 27; 18 |
| **hubs do not pass tasks on** | 119; 468 | 41; 16 |
| and the post makes no copies for 10 s | 627; 914 | 51; 20 |
| the same for 55 s | 74; 567 | 57; 48 |

The last two made tasks late on seed 1, and were not kept. A custodian that is sent the wrong way is rescued only by a copy.

## As landed, on unused seeds

| seed | late readings, before; after | readings' p99, s | tasks' p99, s | MB |
| --- | --- | --- | --- | --- |
| 40001 | 11,347; 0 | 236; 85 | 39; 40 | 164; 127 |
| 40002 | 13,004; 559 | 251; 103 | 50; 43 | 195; 151 |
| 40003 | 12,020; 2,308 | 225; 108 | 26; 47 | 175; 149 |
| 40004 | 9,931; 0 | 227; 77 | 25; 35 | 179; 140 |
| 40005 | 13,540; 1,135 | 238; 97 | 37; 40 | 182; 140 |

Seeds 40002 and 40003 also have 175 and 88 that are late from a holder. No task is late. **The targets of none late, 65 s and 15 s are missed,** and the slowest tasks are 5 s slower in the mean.

An hour of `real-day` (seed 5) has the same waits with the rules as without, and 1% more bytes. On seed 40001 `valley`, `flap`, `echo` and `fringe` keep their promises, and their readings' p99. `fringe`'s tasks took 2.6 s, from 1.2.
That is chance: it is the slowest of 80 tasks, and the next took 0.9 s. On seeds 40002 to 40011 the slowest takes 0.5 to 2.3 s, from 0.8 to 2.5.
On seed 40001 `chaos` had [one reading that was 3 s late](bugs/paused-carrier-swallows-readings.md), through a fault that is now mended. Seeds 40002 to 40004 keep every promise, with 1 to 10% more bytes.
In the first 300 s of `joined-day` (seed 30001) the readings' p99 rose from 5.3 to 6.5 s and the tasks' from 4.1 to 5.1, for the same bytes. `scenarios/heal-storm.toml` still drains in 58 s.

## A turn that never came

A carrier that passed 14 others on its rounds, and then spent under 55 s beside a relay of the post, delivered nothing in 20 rounds: each pass began a new rush. Now, three minutes after a rush that was cut short, a node begins no more until one of its routes has lasted 90 s.
Such a carrier delivers on its second or third pass, and seeds 1, 40001 and 40002 have the same figures as before. Its first pass is still wasted, so `such_a_carrier_uses_its_first_pass` is expected to fail.

A reading whose source or mirror burns in a rush stays on one disk until its holder's turn, which took up to 54 s. That is within the two minutes that the guarantees allow.

## What failed, and wrong guesses

- **Rolls were not needed.** The study's trial lost most of its gain without them. Here notices share frames, and the first trial did better than the study's with none. They might save a tenth of the channel, and were not tried again.
- **Routing by broadcast was not built.** A radio misses broadcasts while others have the channel, which is when they would matter. Routing's share fell to under a tenth without it.
- **Grants of 8 or 16 frames** gained nothing that we could tell from chance. Nor did longer waits for a frame, a custodian that looks every 5 s, or not replacing a spare's mirror.
- **Fewer probes first stalled tasks for 20 s.** A strained radio stretched its patience with its pauses, so a drone kept a task for a sensor that it had left. The few probes are no longer stretched.
- **Treating a gathering as a swarm** took 2 s off `staging`. It would delay every drone that lands at a base, and was not kept.

## Staging and chaos

`staging` had become 3 to 15 s slower than in 0.4.0. Sensors listed [further copies](copies-on-narrow-radios.md) for carriers that stood beside them, and those copies raced once the post came.
A gathering now gets none: on seeds 1 to 4 the p99 is 81 to 85 s, from 83 to 98. On seeds 40001 to 40005 it is 82 to 91 s, from 86 to 98, and the first still has 13 late readings.
The post's radio is then full: readings take 39 s of it, frames and acknowledgements 16, and handshakes 6. To reach 60 s, leaders must collect the readings beforehand, which is not built.

On seed 30001 of `chaos` the tasks' p99 was 70 s, against 5 in 0.4.0. Fourteen tasks missed one pass of a carrier at 241 s. We did not trace why. On seeds 1 to 4 the two versions give 2.9 to 6.3 s and 3.2 to 8.3, so we take it for chance.

## What is left

The post's channel has slack after 60 s. The last readings wait at sensors that are an island's only way out, for 20 to 35 s between an offer and its run. We suspect their governors, and the holds of the next hop.
In the first 10 s the post takes only 30 to 110 readings a second, against 370 at best.

## Tests

`every_message_has_arrived_by_the_end_of_copy_pressure` now also demands that only readings are late, and fewer than 2,000.
