# Pricing a link by what it delivers

## The problem

On `fringe` beacons cross links that lose 50 to 99% of full frames. Each meeting priced its link as perfect, and the backlog took 6.2 times its floor, at 5.9 bytes a byte and hop.
A path that dropped long datagrams blocked everything.

## What was tried

| `sim`, seed 1 | drain | bytes | fresh readings' p99 |
| --- | --- | --- | --- |
| a price that outlives the meeting, and frames that shorten | 1.90 | 2.26 | 16 s |
| meetings on demand, with untried links priced as poor | 2.45 | 2.22 | 24 s |
| the same, but worth a meeting at three times a clean link, and surveyed as it opens | 1.65 | 1.94 | 10 s |
| meeting all in earshot once a link has failed (`experiments/meet-all-on-the-fringe.patch`; mean of three seeds, against 1.58 and 1.99) | 1.58 | 1.97 | 11 s |
| a backlog waits before it takes a poor link, and fresh readings go newest first (chosen) | 1.73 | 1.81 | 3.7 s |

Short frames make every such link usable at 50 to 75% efficiency, so a true price would send everything over them, and waste the post's radio. Poor links cost eight times a clean one instead. That price
is flat because each rise sets off a new serial: with all 20 neighbours met, the first 12 s carried 200,000 adverts.

We guessed that slow fresh readings were stuck on poor links. They were behind 8 kB of each source's backlog, which was under 28 s old and so fresh too.

Length is blamed for loss by a cumulative sum against the loss of short frames. With a margin of 5 points it fired ten times in two minutes at 30% loss. It also fired on
queues that overflow, which drop long frames first. A survey with no end kept `echo` at 754 bytes a second.

## Who goes next

Tier prices, lent turns, the price of overtaking and control's strict priority became one table of ranks, weights and graces (`neighbour/turns.rs`). The tests of all four pass
unchanged. `Hold`, the gaps, the offer window and the lanes' streaks stay: `Hold` earns its place on a shared channel, and the scheduler is still one for each neighbour.

## Two large tasks

Seed 120750 is mended. Its link sent every late frame again. It now echoes one only when nothing else waits, and moves 1,040 bytes a second where it moved 890. A task with no route is
also mirrored at once if it will take long to send. All of 40 timings are in time.

In seed 4055640 the link can carry 266 kB of bodies, and the two ends have 292 kB. All the readings are saved. The source's first task would fit in its half of a perfect link, but arrives after
121 to 161 s of the 148, since the link reaches about three quarters of that bound. Both are scripts in `promises/slow_links.rs`.

With the present governor, and no late frames, that task arrives after 128 to 140 s in 20 timings. When 5% of frames come up to 20 s late, it still misses the 148 s in 7 of 20. The radio is busy
for 78% of the time, with both lanes waiting throughout. Giving the task the readings' turns would only lose readings in its place.
