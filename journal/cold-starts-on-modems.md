# Starting a mesh on modems

## The problem

`lora-valley` had a p99 of 64 s, against a target of 8. That allows 57 slow readings in a run. About 150 took over 8 s in the first five minutes, and 40 to 80 later.

The post's channel must carry 8 whole handshakes, half of 16 more, and 24 first readings of about 330 bytes. That is 39 s of air with a perfect schedule, beside 18% of the time for later readings.
Contention uses about 55% of a channel, which makes about 105 s. The start took 200 to 380 s.

## Results

These are means of seeds 40001 to 40005 for the valley, and of 40001 to 40003 for the others, with real bodies. The worst run is in brackets. Tuning used seeds 1 to 16.
The rows for `order` and `quiet-night` were measured just before 9109ac53 was merged with the changes for carriers, and the figures that they started from are of seed 1.

| | readings' p99, s | tasks' p99, s | bytes a message and hop | late |
| --- | --- | --- | --- | --- |
| `lora-valley` at 1017b966 | 64 (85) | 12 (30) | 112 | 93 |
| now | 14 (20) | 20 (78) | 103 (114) | 19 (36) |
| target | 8 | 10 | 110 | none |
| `order` at 1017b966 | 5.4 | 2.6 | 145 | none |
| now | 4.1 (4.7) | 2.6 (3.1) | 116 (124) | none |
| target | 2 | 3 | 110 | none |
| `quiet-night` at 1017b966 | 0.9 | 1.7 | 88 | none |
| now | 0.9 (1.1) | 2.1 (2.8) | 83 (84) | none |
| target | 1 | 2 | 95 | none |

A valley has 24 tasks, so their p99 is nearly the slowest. It is under 10 s on four seeds. The fifth, which was not traced, also has the slowest start.
After the first five minutes the valley's p99 is 6.5 s, and `order`'s is 0.8 s after its first 30 s.

On real processes, the first ten minutes of seed 40001 delivered all 480 readings, 24 of them late, and had caught up after 150 s.

## What each change gains

The figure is how many readings of the first five minutes take over 8 s, as a mean of 48 or 96 runs. It is good to about 3. Each row adds to those above it.

| change | slow readings |
| --- | --- |
| none | 155 |
| Certificates travel apart from the handshake, so a relay's is sent once for all who hear it. A meeting takes 262 or 362 bytes in place of 456. A sensor also waits for a nearer neighbour that it hears joining, which alone gains 4. | 138 |
| A flow's first reading brings its pattern. It used to carry the text once as a compressed block, and the second reading carried it again. | 88 |
| Bursts, which were built for backlogs. | 83 |
| Joiners let a gap pass after each long exchange that they overhear, and busy sensors beacon less. This row and the next are of 14 whole runs. | 66 |
| Shorter random waits, and shorter still for short frames. | 60 |

Later readings that take over 8 s fell from 38 to 24 a run: 8 from the shorter waits, and 6 from renewing patterns half as readily. Without receipts riding on replies there are 5 more.
Every node also said hello again at 920 s, all at once, so on LoRa those now ride too; that gained about one.

On `order`, seed 1, the first two rows and a later first receipt took the bytes from 145 to 126. Leaving out tables of sensors took them to 118. Doing that on every modem hurt `frugal-day`, whose tasks' median rose from 16 to 28 s,
so it holds only while a post has been in reach from the start.

## What failed, and wrong guesses

- **Helping joiners.** Traces showed sensors beside the post that did not call for 100 s, since they gave way to everybody. Ending that raised 69 to 78. Eager calls, urgent calls, repeated invitations and holding data back
  for joiners each added 2 to 10. The starvation was serving sensors one at a time, and doing so on purpose is the gap above. A gap twice as long gains about 4 more, and I left it, since the last sensor joins later.
- **Waiting out a whole exchange after a knock** gained 5 to 9 before there was a gap, and nothing after. It is in `experiments/longer-reservations.patch`.
- **Preferring a relay with few followers** gains 0 to 1, which is within the noise. It takes two spare bits, and was kept for the relays' duty cycles, on which its effect was not measured.
- **A search over some twenty constants** found a flat landscape, but for the gap.
- **The shorter waits were too short for a dense crowd.** With 160 sensors that each hear up to 55, at 50 kbit/s, the start never ended, as at 1017b966. The scatter and the time for joining now grow with the crowd, and it takes about 110 s.
  With 240 of them, or 200 under a duty cycle of 10%, it had still not ended after 11 minutes. That remains open.
- **Sharing a pattern's text between flows** would save a quarter of the post's air in the start. It would let a captured sensor confirm a guess at another's text, so it was not built.

## What bounds it now

The valley's last sensor is through after about 115 s, which is near the limit for contention. To halve that, the post would have to poll, and the two rings of sensors would have to take turns.
On `order` half of the sensors have a route after 5 s, and 2 s would need nearly all of them to.

## Recovery

The figure is the seconds from the fault, or from the post's return, until the last late message has arrived. It is of seeds 1 to 4 before, and 1 to 8 after.

| fault | at 1017b966 | now |
| --- | --- | --- |
| a relay is destroyed | 0 to 68 | 0 to 90 |
| all nodes lose power | 712 to 1,282 | 395 to 831 |
| the post is away for 30 minutes | 2,218 to 2,907 | 1,406 to 2,783 |

While the post was away, readings followed whichever neighbour had been slowest to miss it, four hops outward. Ending that saved a third of the run's bytes. In the one tail that I traced, most sensors were on time after 950 s,
and one relay then spent half an hour on its share at the pace of its duty cycle. Doubling its price gained a tenth. Fewer queries and no detours gained nothing (`experiments/quieter-recovery.patch`).

A black hole still takes 13 to 21 minutes to notice. Only a signed receipt can show one, and each costs as much air as two readings. Noticing within 3 minutes would need one for every four readings,
which would take more of the post's duty cycle than its acknowledgements leave.

## What a review found

**The handshake bound keys, but not certificates.** A key depends only on its node and generation. Had the authority signed two roles for one generation, any holder of the fleet key could have shown the other certificate.
Both are now in the prologue, which costs no air. In 1,500 seeds of `meddling.rs` no record was spoilt, repeated or out of order, and a temporary check in `Session::seal` saw no nonce twice.

**Joining makes second copies late. This is open.** Each of 40 runs starts a square of 24 sensors, which send a reading every 30 s, and destroys one sensor some time after its first. The figures are the runs that lost a reading.

| destroyed after | LoRa, at 1017b966 | now | LoRa with no post, at 1017b966 | now |
| --- | --- | --- | --- | --- |
| 36 s | 12 | 10 | 16 | 9 |
| 60 s | 4 | 1 | 11 | 6 |
| 100 s | 0 | 0 | 6 | 2 |

At 50 kbit/s none was lost after 36 s. The fault search's meshes are too small to show it, so it is kept as `second-copy-late-while-a-valley-joins`.

**Three lesser faults are open too.**

- Seed 5000601097 fails at 15 timings of 60, and is kept as `reading-in-doubt-behind-a-late-hello`. Its reading is 25 s newer than the post's lost disk, and at 1% a meeting on its way takes 29 s to open, so its age is that unsure.
  The same reading is in doubt if it is 32 s newer, and delivered if it is 37 s newer.
- Seed 5000000456 fails at 22 timings of 60, and is kept as `source-waits-for-a-modem-that-has-left`. The source refuses until it gives up a truck, 36 s after that left.
- A node goes on calling a revoked carrier that stays in earshot, and refuses it only after a whole handshake. On LoRa that happened about every 15 s. It could refuse the certificate as soon as it hears it.

## Tests that were changed

- `lora.rs` had one expected failure for four recoveries. Three are now a plain test, with the same limits.
- Three cases moved from `tests/bugs/cases` to the passing ones, and seeds 5000020525, 5000020270, 5000000456 and 5000000488 left `seeds.txt`. The last two passed after changes of timing, and were not traced.
- The link's fuzzer numbered its nodes 0 and 1. Node 0 now stands for any post and is refused, so they are 1 and 2.
