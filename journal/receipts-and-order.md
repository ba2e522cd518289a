# Receipts, expiry and task order

These were settled on paper and then tested by the fault search. Sizes are computed, not measured.

## A notice that anyone can check

A notice deletes copies on nodes that share no key with the source.

| option | cost | verdict |
| --- | --- | --- |
| MAC from post to source | 22 bytes | relays cannot check it |
| Hash chain: the piece commits to a secret that the post reveals | about 30 bytes | proves only a prefix, and fresh readings pass the backlog; cannot say "expired" |
| One signature over many flows | 10 bytes a flow | a sensor would need the whole batch, or a Merkle path |
| **A signature for each flow** | about 85 bytes | chosen, sent at most every 3 s or 96 pieces |

Notices came to 13.5 MB of the 586 MB on air in fire-day.

## `expired` comes from a question

Relays can change a piece's age, so a destination that believed it could be made to report a live message expired.
It only drops such pieces. The source asks, once its own lower bound has passed the lifetime, and the answer is
final. The question and the answer are ordinary messages of a control class, so they needed no routing, retry or
authentication of their own, and cancelling came free.

## A task lists all its open predecessors

The starting design had each task name one predecessor. A device that has missed thirty in a row then cannot name
them to its application. Listing the last eight has the same fault later. So a task lists every earlier task whose
outcome the issuer does not know, with old ones merged into spans, and the device needs no chain to walk.

Wrong guess: we merged spans by taking the latest deadline, thinking that this could only delay a skip a little. With
30-day and 5-second lifetimes interleaved, the device waited 30 days. The fault search found it in its first
10,000 seeds.

## How long a node was off

| option | fault |
| --- | --- |
| Trust the wall clock | a jump of two days deletes everything |
| Count no time | expiry reports come late by the whole outage |
| Take a neighbour's word | a captured sensor can make a source forget |
| **The lesser of the two for deleting; the neighbour's for delivering** | both must be wrong the same way |

Transit time is bounded without a round trip: a sender stamps each run with a lower bound on the receiver's own
clock, which it has from the receiver's hello.
