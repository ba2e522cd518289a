# What a copy is worth

This replaces the rules of [first-copies-go-anywhere.md](first-copies-go-anywhere.md). Figures are from `sim` and the reference judge, as means
over seeds. *p99* is seconds over the floor, *ratio* is mean wait over mean floor, and *bytes* are for each payload byte and hop.

## The problem

With those rules, fire-day's p99 was 383 s. I traced each reading that was over 250 s late to the moment that cost it most. Half had been
on a carrier that passed an island, typically for a minute, and left no copy. A fifth had not gone to a hub beyond some sensors. A tenth
had missed a path to the post of about 4 s and 9 hops. So the choice of copies was still the cause, and its rules had grown to five special cases.

## A search, in place of guesses

`experiments/copy-search.patch` plays readings with endless bandwidth. A copy is given if a weighted sum of up to 16 features is
positive, and an evolution strategy moves the weights to lower the lateness plus a price for each send. It learns on 36 fire-days and
is checked on 12 others. Looking only at new contacts made it about 15 times faster, which is what made the search possible.

| rule | p99: learnt on; checked on | sends a reading |
| --- | --- | --- |
| downhill only | 506; 465 | 20.6 |
| **both waits, hops and depth** | 260; 244 | 27.2 |
| and the age of each node's news, and the island's size | 258; 246 | 26.9 |
| all 16 features, with the summed chances and best wait of the holders so far, and 16,384 copies | 240; 239 | 23.6 |
| the first, but a well placed taker costs two halvings | 264; 263 | 27.0 |
| the first, but the giver keeps less when the taker is much better | 264; 239 | 26.4 |
| the first, with 16,384 copies and a lower price | 224; 222 | 31.0 |
| the first, and a copy is spread over its island, at 0.6 sends a sensor | 260; 244 | 44.5 |
| the first, and a carrier broadcasts to every island that it hears | 248; 180 | 28.5 |

- **A flood under the bound is poor** (405 s at 37 sends, in an earlier form of the model): it spends the shares on the first places met.
- **The holders' summed chances save an eighth of the sends**, but need two more bytes on every piece, in memory and on air. Depth is already there and gives most of it.
- **Spreading over an island** only shortens the collection, which is 1 send of 27. With endless bandwidth the model cannot show what it gains in a
  short contact, but the node's own trial by unicast gained nothing.
- **Broadcast** is the best idea left. It needs a frame that several sensors can verify, and the link has only pairwise keys. It was modelled and not built.

## In the node

Fire-day, seeds 300 to 315, which were tuned on:

| | ratio | p99 | tasks' p99 | bytes |
| --- | --- | --- | --- | --- |
| downhill only | 1.088 | 509 | 110 | 4.85 |
| first copies go anywhere | 1.068 | 383 | 194 | 5.64 |
| the sum, and a finer filter for tasks | 1.061 | 340 | 41 | 5.76 |
| the same with 65,536 copies, and more to islands | 1.059 | 342 | 145 | 5.88 |
| sensors on the way to a carrier do not halve the share (this breaks the bound); tasks are copied at 0.5 s | 1.057 | 302 | 68 | 5.97 |

One task that misses a chance holds back its successors, so one seed can add 100 s to the tasks' mean.

**The tasks' fault was a Bloom filter.** At a byte a piece it was wrong for one in forty, and stood for 100 s, which is longer than most contacts. So
each hand-off had a 2.5% chance of not happening, against a target for the slowest 1%. It had been sized for bytes, with the thought that a mistake costs only a
copy. At 14 bits it costs 7 MB more of 750. Parcels also go 24 hops now, not 12.

**Hubs did not always know of each other.** One task in seed 307 was 1,681 s late in about half of all builds. Sensors pass on routes to two carriers, so of three
around one chain, one was unknown to the others, and they never sent it the summary that asks for tasks. A hub now answers a summary from one that it has no route to.

**Heal-storm's bytes** had risen by 46% because sensors offered their backlogs to carriers that stood still. A sensor cannot see that
from a route, so the carrier now declines. Its bytes are as they were (833 MB against 831).

## Free air, and the last leg

Real-day, seeds 300 to 311. *Tail* is the mean from the 97th to the 99.8th percentile, which is steadier than the p99.

| | ratio | p99; tail | bytes | kept |
| --- | --- | --- | --- | --- |
| the sum | 1.107 | 527; 445 | 6.01 | |
| sensors call on carriers only from a wait of 250 s; bulletins 40 s fresher | 1.107 | 541; 445 | 5.92 | no |
| parcels for 1.5 s at a time | 1.106 | 482; 429 | 6.09 | no |
| the price follows the radio's idle time; no copies while a backlog has a route | 1.101 | 472; 420 | 5.98 | the price |
| that, parcels for 1 s, and new weights | 1.100 | 502; 422 | 5.98 | the weights |
| that, and a holder that hears nothing asks twice more (`asking-again.patch`) | 1.101 | 467; 404 | 5.75 | no |

These differ by little more than the noise. The price alone changed nothing on eight seeds (482 and 491); it stays because it is also how copies stop under congestion.
Asking again saves bytes, but on `copy-pressure.toml` it delivered 18,900 readings against 22,000, and never sending on silence delivered 18,400 with half the forwarding.
Letting flows ask in turn, a window at a time (`asking-in-turn.patch`), changed neither that nor slow-day.

## Slow radios

Slow-day, seeds 300 to 307:

| | ratio | p99 | tasks' p99 | bytes |
| --- | --- | --- | --- | --- |
| downhill only | 1.500 | 1,269 | 607 | 4.10 |
| 1 of depth for each doubling of the cost | 1.520 | 1,325 | 657 | 4.41 |
| 2 | 1.482 | 1,277 | 641 | 4.04 |
| **3**, and a much better hub gets everything | 1.470 | 1,249 | 642 | 3.77 |
| 3, with nearly all copies on the trunk | 1.475 | 1,258 | 621 | 3.76 |

The much better hub is for fleets with no trunk. Copies are now 2% of the field radio's bytes, so no rule about them can gain much more. Over half of the slowest
readings had a route, of about 9 hops, that ended before they had drained.

## How many copies

Seeds 600 to 611, with the depths for a hub and an island. *Before* is 0943f1f, so the link's changes since then count too.

| | fire-day: ratio; p99; tasks' p99; bytes | real-day |
| --- | --- | --- |
| before | 1.101; 595; 48; 4.95 | 1.143; 659; 112; 5.25 |
| 12.5 and 7, without the answer to summaries | 1.070; 434; 8; 6.06 | |
| 11.5 and 6.5 | 1.067; 377; 18; 5.84 | 1.106; 511; 84; 6.12 |
| **10.5 and 6** | 1.074; 430; 16; 5.65 | 1.111; 551; 48; 5.87 |

The last is chosen because bytes may be at most 6. On unused seeds, with the worst in brackets:

| | ratio | p99 | tasks' p99 | bytes |
| --- | --- | --- | --- | --- |
| fire-day, 12 seeds from 700 | 1.070 | 365 (622) | 50 (226) | 5.63 |
| real-day, 11 seeds | 1.100 | 431 (642) | 64 (271) | 5.68 |
| slow-day, 8 seeds | 1.383 | 1,129 (1,416) | 950 (2,196) | 3.29 |
| fleet-day 404, 405 and 407, at 12.5 and 7 | 1.088 | 382 (406) | 107 (191) | 6.43 |

The readings' targets of 250 and 300 s are missed. Bytes bound them: even with endless bandwidth the model needs about 6 bytes for 250 s. Short contacts add the rest.
`ember-lean` took 3.57 bytes on fire-day, against a target of 3; only 6% of those are hubs' copies of readings.

## What a sensor pays

On fire-day 600, at 11.5 and 6.5, a sensor sends 17% more (374 kB). Its mean memory peaks 6% higher (157 kB), and its mean disk 12% (129 kB).

Its memory crept because queues kept the room of their worst burst. On a fleet of 200 sensors for 24 hours, the mean of hours 4 to 8 and of 20 to 24 was 134 and 145 kB.
With the link's, the rotas' and the copying's queues trimmed it is 125 and 132 kB, so it is still not flat, and the rest is not traced. Disk moves between 48 and 64 kB, and is highest
at the end; on 400 sensors it stayed at 46 to 49 kB.

## One part

`Copies` now owns partners, swaps, summaries and bulletins, and a summary is a parcel like any other. That made the code about 200 lines longer, not shorter. Files, the classic schemes and a
sensor's copies for a carrier in earshot are still offered flow by flow.
