# A reading's first copies go anywhere

This added to [routing-downhill.md](routing-downhill.md), as d2deb44, and was then replaced by [what-a-copy-is-worth.md](what-a-copy-is-worth.md). Figures are from `sim` and the reference judge, as means over seeds:
the readings' mean wait over their mean floor; their p99 over the floor; and bytes for each payload byte and hop.

## The problem

On fire-day the air is idle, and the slowest readings were never given a copy. A trace of seeds 201, 202, 204 and 206 found
the first step of the quickest journey that each had missed. Most were refusals by the ranking, many in contacts of a minute or more.
Readings are sent in a day's first 20 minutes, when waits have hardly been learnt, so the ranking is rough.

## A model first

A day takes two minutes and one seed says little, so I tried 57 rules in a model with endless bandwidth
(`experiments/copy-model.patch`; seeds 201 to 208 and 211 to 214). From the second row on, all have the second row's change.

| rule | ratio | p99, s | sends a reading |
| --- | --- | --- | --- |
| downhill only | 1.077 | 544 | 25.0 |
| sensors offer stock and own readings to carriers that touch their island | 1.046 | 332 | 28.2 |
| every hub and island, with no bound | 1.006 | 24 | 128 |
| every hub | 1.028 | 238 | 37.0 |
| any hub, where the wait is over 500 s | 1.040 | 303 | 30.8 |
| anywhere, once 400 s old | 1.050 | 370 | 31.9 |
| anywhere, for the first 60 s | 1.042 | 332 | 30.9 |
| anywhere, for the first four halvings of the share | 1.035 | 288 | 30.5 |
| hubs up to 1.3 times worse, a toll of 30 s a sensor, islands at 0.8, little where the wait is under 100 s | 1.044 | 341 | 25.5 |
| **that, and anywhere for the first five halvings** | 1.035 | 300 | 28.5 |

I had expected the longest wait, or the greatest age, to pick the readings that need copies. Depth does better, and is already
stored: a reading with few copies gains most from one more. This is Spray and Focus, with the slope as the focus.

## In the node

All are in `experiments/copy-rules.patch`. Fire-day, seeds 201 to 208:

| | ratio | p99; worst | bytes |
| --- | --- | --- | --- |
| before | 1.103 | 487; 932 | 4.84 |
| A. sensors offer to carriers afar; swaps resume as soon as a route is lost; nothing is offered back | 1.083 | 360; 711 | 5.28 |
| B. as A, but own readings only away from the nearest carrier, and offering back | 1.086 | 465; 932 | 5.12 |
| B, hubs at 1.3, the toll, islands at 0.8, every hub in earshot | 1.080 | 384; 536 | 5.20 |
| A with those, and no question before the last leg | 1.082 | 435; 852 | 6.04 |
| A with those, every downhill path, no holds on carriers, double windows, 32,768 copies | 1.077 | 439; 852 | 5.63 |
| A, and every hub and island that knows the post, at any depth | 1.089 | 476; 910 | 6.12 |
| the same with 32,768 copies | 1.074 | 433; 852 | 6.81 |
| **A and the model's last row** | 1.066 | 280; 536 | 5.64 |
| the same with 32,768 copies | 1.061 | 266; 536 | 5.93 |
| A, and stock spread over its island by unicast (201 to 204; before: 1.097, 484, 4.78) | 1.080 | 488; 852 | 6.30 |

Flooding is worse than choosing: it spends the shares early, and, I think, fills short contacts. A bound of 32,768 gains little, and
is above the fleet's size. Broadcast over an island was not built.

Unused seeds, 301 to 308, against c8917c9, with the yielding below:

| | ratio | p99; worst | bytes | tasks' p99 |
| --- | --- | --- | --- | --- |
| fire-day, before | 1.106 | 647; 974 | 4.94 | 107 |
| with the new rules | 1.080 | 470; 852 | 5.89 | 85 |
| real-day, before | 1.149 | 675; 1,038 | 5.09 | 299 |
| with the new rules | 1.124 | 536; 853 | 6.06 | 284 |

The gain is smaller than on the seeds that I tuned on, and the target of 250 s and 1.05 is missed. Even the model needs about
37 sends a reading for it. On fire-day 301 a sensor sends 16% more, its mean memory peaks 9% higher (168 kB), and its mean disk 13% (114 kB).

On seeds 1 and 2, the new rules take heal-storm from 788 to 1,150 MB, though its readings' p99 falls from 43 to 39 s, and the reference
copy-pressure from 97 to 106 MB. Camp, staging and chaos do not change, and joined-day falls from 592 to 553 MB. Sensors' offers
afar make about 200 MB of the rise. I guessed that an old backlog was being copied blindly, so the patch gives a node with no news of
the post no extra copies of readings over 10 minutes old. That changed nothing, and the table above is without it. The next thing to try is
no extra copies at all from such a node, or none to a carrier that stands still.

On slow-day (201 to 204) the field radio gets none of the new copies, and little changes: 1.544 and 1,137 s became 1.535 and 1,150 s.
Copies over the trunk alone gave 1.513 and 990 s, for 8% fewer bytes. That is promising, but it strands readings in a fleet with no trunk, so it needs a rule for those.

## Waste

On seed 204 alone (610 MB, tasks' p99 of 53 to 93 s), keeping tasks from depots until 90 s old saved 3 MB, and stopping at 400 s
saved 28 MB. Both took the tasks' p99 to about 200 s. Fresher bulletins, with a freer last leg, saved 2 MB. None is kept.

## Yielding to congestion

A radio's own load cannot show a shared channel: one that was 38% busy had a channel that was 99% full. The link's pace does show it. So
copies wait while the pace is low, which takes one new timer for each radio, since the pace itself recovers in seconds.
One run each, on shared radios:

| copies yield | 300 sensors at 250 kbit/s: tasks' p99; MB | `copy-pressure.toml`: readings of 24,000 that arrive |
| --- | --- | --- |
| without the new rules | 6.6 s; 61 | 11,896 |
| never | 381 s; 87 | 13,379 |
| **under a pace of 0.1** | 6.4 s; 80 | 12,008 |
| under 0.3 | 6.4 s; 76, and a promise broken | 10,248 |
| always | 6.6 s; 54 | 10,588 |

I had been sure that copies collapse `copy-pressure.toml`. It collapses with none. Acknowledgements, probes and frame overhead take 1,630 s of
airtime there, and forwarding 670 s, which is 23 times the payload. Why so much is forwarded has not been traced.
