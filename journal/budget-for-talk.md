# One budget for talk, and why routes are not broadcast

## The problem

Routing had three guesses at the free air: a tenth for lookups, a crowd's round, and a pause of 20 s under congestion. None knew of a duty cycle.
In two hours of `lora-valley` (seed 1), 2,046 runs of readings were forwarded beside 19,671 requests for a serial and 11,145 records of adverts.

## What was chosen

Other changes came between the rows, so compare only within one.

| change | `lora-valley`, seed 1 |
| --- | --- |
| One allowance for each radio paces lesser news and lookups. Waits for a mended route scale with its airtime | Requests fell to 3,589 and adverts to 4,232. It delivered 3,890 readings of 5,760, from 2,536 |
| No gradients to sensors on a narrow link | An hour's adverts fell from 27.0 kB to 1.6, and late readings from 1,124 to 528 |
| Repeated hellos ride, and a copy whose issuer is in reach waits for the whole minute | Not measured apart |

We first only slowed the tables of sensors on narrow links. They still took as many bytes as the receipts. The stand-in lets them go, and needs no new record.
Lookups have a purse of their own, since a task would otherwise wait behind the debts of lesser talk.

**It gains nothing elsewhere.** On seed 20001, routing's records were 450,000 both before and after in the first 200 s of `joined-day`, and rose from 15,400 to 16,300 on `order`.
There the slowest of 56 tasks took 7.0 s, from 3.8; we did not trace why. `joined-day`'s bytes fell from 4.9 to 3.9, but that was all in files.

## Routing by broadcast was not built

We traced every record, and counted what one node sends within 30 ms as one broadcast.

| seed 1, from 20 s on | frames to one neighbour | broadcasts |
| --- | --- | --- |
| `joined-day`, to 200 s | 318,000 | 184,000 |
| `copy-pressure`, to about 170 s | 31,000 | 15,000 |

So a broadcast would have about two listeners. The fleet key lets any captured node forge one, and it is not encrypted, so it needs a tag and a counter for each listener,
and a cipher. We estimate that it saves 3% of `joined-day`'s bytes before repairs. With the acknowledgements it could save 40% of the frames, so it remains worth trying on
shared IP channels. We did not trace the drain of `copy-pressure`, where routing sends half of the records.

Of `joined-day`'s records, 116,000 concerned gradients to posts, 105,000 lookups, 75,000 trails, 40,000 carriers and 21,000 sensors. We had expected sensors to lead.
Half of the tasks needed a lookup.

## What failed

[lazy-trails.patch](../experiments/lazy-trails.patch), on `copy-pressure`, seed 1:

| option | late readings | tasks' p99, s | lookups |
| --- | --- | --- | --- |
| neither | 11,630 | 22 | 22,200 |
| only fresh readings and urgent messages leave trails | 12,429 | 31 | 27,000 |
| and lost trails wait for the budget | 10,977 | 35 | 26,300 |

## Tests

- The crowd's airtime snapshot was renewed: answers fell from 537 ms to 366, and offers from 360 to 251.
- Case 11 lost a reading at timing 6 once timings had moved. Before, it had failed at timing 59, which the test does not reach. The source kept to a mirror beyond a link
  with 60% loss, and now prefers one whose link can carry a piece in 5 s. Timing 33 of 120 still fails. In the earlier failures, the clean link also seemed to stall while the lossy one was retried.
- `none_of_those_five_takes_its_applications_whole_queue` reached 100 and 104 readings, and its limit is under 100. It passed once a sensor's change of next hop waited for the free air again.
- `lora.rs` is new. Its first form demanded timeliness with each fault, and failed. Those limits are unchanged, in one test that is expected to fail.
