# A captured sensor could not forge, but it could stall

## The problem, and how we knew

Seals and signed notices were meant to be enough: the source keeps its copy, so a liar can only delay. To check, a mock
neighbour was given a sensor's real credentials and a real link layer (`crates/node/src/tests`). Of the first 25 tests,
13 failed. One was the test's own mistake: it rotated a key and told nobody. No forgery was ever delivered, but a delay
that lasts a message's whole lifetime is a loss.

| the liar | why it worked | now |
| --- | --- | --- |
| claims a route, then never answers, refuses, or asks for a hold | only custody that had been *taken* started the timer | whoever has the move on a flow's oldest piece is timed |
| claims a trail to a device | only a cheaper trail replaces a trail | a suspect's trails are dropped, and the search goes on |
| drops one reading and relays the rest | any notice reset the timer | a second timer, 600 s, on the oldest piece |
| plants a forgery under a real number | relays cannot check seals, and took the real piece for a duplicate | the destination's refusal travels back, and clears the chain |
| inflates the upper bound of an age | the destination kept a copy that it could never deliver, and turned the good one away | such a copy is replaceable |
| keeps offering what it never sends | the destination put the real sender off | only for 20 s |

## Choices

**A stopped application looked like a black hole**, since neither brings notices. One option was to call a neighbour
suspect only once another route had done better. That needs no new record, but a liar on the only path would never show.
Instead the destination signs, about once a minute, for what has waited unread for 10 s. That word releases nothing.

**Who may make a relay drop a piece?** Dropping on any neighbour's word would let one sensor empty every passing drone.
So a relay drops a disputed piece only if the destination itself says so, or if the node before it is in earshot and can
send another. Signing every piece, so that relays could check, would cost 64 bytes a reading instead of 12, and a roster
on every sensor.

**A wrong guess:** that marking the selective liar suspect was enough. Its next honest notice cleared it before the new
route was found. That verdict now stands for 120 s.

**Ledgers needed a quota.** A source's own seals are true, and each epoch that it makes up costs its destination a
ledger for 31 days. A cap in proportion to the store was preferred to evicting ledgers, which would break at most once.

## What it cost honest meshes

`sim`, seed 1, before and after the changes in the table:

| workload | on air | readings, p99 over the floor | tasks, p99 over the floor |
| --- | --- | --- | --- |
| valley | 4.3 MB, 4.3 MB | 5.18 s, 5.18 s | 6.77 s, 6.77 s |
| flap | 53.8 MB, 53.8 MB | 0.68 s, 0.68 s | 0.42 s, 0.26 s |
| chaos | 65.0 MB, 65.6 MB | 304 s, 304 s | 15.09 s, 13.57 s |
| heal-storm | 764.8 MB, 764.8 MB | 43.96 s, 43.96 s | 0.77 s, 0.77 s |

## Not solved

An inflated age [no longer ends a message](ages-and-liars.md), but an understated one can prolong it. A liar that keeps ending
its meetings sheds its suspicion each time.
