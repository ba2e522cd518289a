# Receipts that are held back, and the rolls that lost

## The problem

On `quiet-night`, `sim --kinds` showed 87,519 notices of 82 bytes for 87,519 hops of a 30-byte reading. On `lora-valley` the notices were late, which drew 32,041 queries,
and only 2,536 of 5,760 readings arrived. The goal was about 5 bytes of receipt for a reading and hop. Figures are from seed 1 unless they say otherwise.

## What was chosen

Each run says how long its giver will wait for a receipt, and the destination sends one notice for the flow in that time. Only the source knows whether a receipt was
asked for, how full its store is, and what its radio is like. A post behind a trunk knows none of that, so it cannot choose the pace.

| change, each on top of the last | `lora-valley`: delivered; notices; queries | elsewhere |
| --- | --- | --- |
| none | 2,536; 2,937; 32,041 | |
| patience | 5,694; 1,003; 1,049 | `quiet-night`: 4,335 notices, or 4.0 bytes a hop |
| waits for answers and suspicion stretched by frame time | 5,760; 794; 150 | none at 50 kbit/s |
| patience kept without a route, and a first query after 40 s on a full channel | with the post away for 30 minutes: 5,760; 1,768; 1,733, from 5,488; 2,238; 3,462 | 50 minutes of `frugal-day`: 48,000 queries, from 67,000. No wait changed. |

Unused seeds, with packed bodies and shorthand, gave these bytes of notices for a reading and hop: 5.3, 4.1 and 5.2 on `lora-valley` (20001 to 20003), and 4.2 and 4.1 on `quiet-night`.
The valley's p99 was still 568, 42 and 931 s. On the first seed the post is at its duty limit for 400 s, and the backlog from then drains for over 40 minutes.
Undoing the last row gave 483, 42 and 539 s. The valley does not recover from the post's absence either: the last such run delivered 5,144, with 5,701 queries.

## What it costs

- A black hole is noticed up to 640 s later, and on LoRa the usual 2 minutes after that are 10.
- A post that loses its disk has up to 11 minutes of readings in doubt, where it had seconds. A source that is cut off for good reports as many `overdue`.
- A receipt no longer spares the custody signal or the mirror. Those needed changes of their own.
- A source whose first hop is an IP radio gets prompt receipts, even if a modem follows.

## Rolls

[experiments/rolls.patch](../experiments/rolls.patch) has a post sign one *roll* for up to 15 flows when its notices would take over 2% of a radio. A line takes about 9 bytes, and is as good as a notice:
it releases keepers, answers offers and queries, and can be carried. A roll goes by broadcast where two or more neighbours need it, and a missed one is repaired by a query.

| workload | without | with |
| --- | --- | --- |
| `staging`, seeds 1 to 4: kB of receipts; p99 | 64; 87 s | 47; 88 s. Without broadcasts, 82; 89 s |
| copy pressure: readings late | 13,479 | 14,806 |
| the same on an earlier commit, with hubs flooding rolls and queries after 30 s | 12,702 | 17,017 |
| 50 minutes of `frugal-day`: MB | 52.0 | 53.6 |
| 25 minutes of `quiet-night`, all held-back receipts in rolls: kB | 150 | 241 |
| `lora-valley`, the same: kB | 78, with a few rolls | 79. Late readings fell from 2,458 to 1,150, on one seed of a mesh that was near collapse |

Rolls save bytes in a crowd that hears the post itself. In a tree, 212 bytes go down every branch that has one of the 15 flows, where 82 would have done.
In copy pressure they replaced only 6% of the notices. Most of the rest seem to answer the 150,000 queries with which holders of copies ask before they send.
A relay also cannot turn a roll into notices for 0.4.0, so only new fleets could have them. They are worth trying again once one holder sends in a drain,
and for a carrier that takes the whole fleet's rolls to an island, which was not built.

A short tag under the key that a source shares with its post would suit trees better than any roll. It was not built, since it cannot release a mirror or answer an offer.

## Wrong guesses

- Patience first shared a byte of the released run header, which the test of layouts rightly refused. It now has a record of its own.
- A flow that had stopped still waited out its patience, so five of 1,500 modem seeds owed readings at the end. The receipt now goes after 130 s with no new piece.
- Patience ended on any link with a roaming end. But sensors say that they roam in their first minutes. With that mended, and links trusted after 130 s, `order` has 5,230 notices in place of 16,668.
