# Relays on flapping links

## The problem

12 MB cross four hops at 1 Mbit/s, each up for 2 to 5 s and then cut for 0.5 to 2 s. The target for the flap workload
is 280 s. The first version, which split a relay's time 5 to 4 between sending and receiving, took 323 s in the link's
own test. No radio was over 81% busy in any window of a similar run, so the limit was not what held it back.

Each link is up 74% of the time. A rough count over the 16 combinations says that perfect scheduling at a steady 87.5%
would take about 265 s.

## What was tried

Link layer alone, one seed, seconds to the last byte:

| policy | steady links | flapping |
| --- | --- | --- |
| 5 to 4, own frames wait for booked credit | 274 | 326 |
| 5 to 4, own frames do not wait | 247 | 312 |
| 4 to 1 for sending | 249 | 307 |
| 10 to 1 for sending | 249 | 307 |
| receive first below a stock of 0.5 s, send first above | 239 | 294 |
| the same with a stock of 2 s | 241 | 283 |
| the same, and withhold grants while waiting for credit | 242 | 284 |

The guess was that sending first is best, as it is for a chain whose links stay up. A table of each link's rate in each
combination showed why not. The middle links are the bottleneck. The last relay spent its time passing records on while
a middle link was up, and then had nothing to send while it was cut. The first relay did the opposite. What separates
the two is backlog, so each radio now counts what it has taken in less what it has passed on. That is backpressure,
without asking the node for its queue lengths.

The cost is that a saturated relay holds 2 s of airtime. The node's own priorities let fresh records pass it.

## Making up idle time

A token bucket can save only about 120 ms without risking 90% in some window. A ledger of the last 10 s allows 800 ms:
it takes savings away when a window would overfill, and repays a burst at 65% instead of falling silent.

Whole nodes, flap seeds 1 to 3:

| savings | frames of lead | batch | last bulk delivery |
| --- | --- | --- | --- |
| 120 ms | 2 | 8 | 297, 296, 302 |
| 120 ms | 2 | 6 | 297, 292, 301 |
| 800 ms | 2 | 6 | 296, 296, 304 |
| 800 ms | 4 | 14 | 291, 291, 300 |
| 800 ms | 4 | 8 | 289, 286, 295 |
| 800 ms | 4 | 6 (chosen) | 285, 287, 291 |
| 800 ms | 4 | 5 | 285, 283, 287 |

Savings and lead help only together. A batch of 5 would put a backlog's overhead close to 3%. Deep savings also took the
heal storm's drain on seed 1 from 46.2 to 44.5 s. On 50 kbit/s radios the same settings raised slow-day's queue drops from
369 to 1,699, so slow radios keep the shallow bucket and the short lead.

## Spells

That left flap at 286 s, as the mean of seeds 1 to 16 in `sim` with the [smaller frames](link-bytes.md). Raising the
share to 99% gave only 284, so the limit was not the cause. A linear programme over the 16 combinations allows each link
0.41 of the time at a steady 90%, and the middle ones got 0.37. A relay above its stock, with both links up, still spent a
quarter of its time receiving: whenever its next grant was a moment late it granted a batch itself.

Each row was also run on a chain of ten saturated relays, with tasks against the flow.

| policy | flap, mean and worst | chain: drain; a task's mean wait |
| --- | --- | --- |
| before | 286, 294 | 58.9; 0.51 |
| the tide turns 0.5 s either side of the stock, batches of 4, a share of 88.5% | 283, 290 | 58.5; 0.50 |
| and no grant until its own backlog has stalled for 1.5 frames (chosen) | 280, 285 | 58.3; 0.48 |
| and no sending until its supply has stalled | 279, 284 | 59.6; 0.44 |
| the same, with a bit in each frame that says whether the neighbour has other work | 279, 283 | 59.5; 0.44 |
| fixed bouts of receiving and sending, to make a chain alternate | 288 to 327 | 60 to 67; 0.27 to 0.43 |

Strictness in both directions looked best, since it also shortens the radio's queue and so a task's wait. The heal storm
refuted it: a hub held back frames for which its bottleneck had granted credit, and the drain went from 1.41 to 1.49 times
its floor. The neighbour's bit gained 3 s when read from shared memory, and nothing when it had to travel.

A batch larger than the sender's lead was a fault in itself. When a grant was lost, the sender ran out before the
receiver thought that it needed another, and both waited for a probe. With a lead of 4, a batch of 5 took 289 s and a batch
of 4 took 283. The lead is now never less than a batch.

The ledger's slots went from 250 to 125 ms. At the higher share, that took the fullest sliding window from 89.5% to 89.1%.

## What still bounds it

flap takes 280 s on average and 285 at worst, so about half of all seeds meet the target. The link's own test, which has
no headers above the link, takes 269 s. With all four links up the middle relay is 80% busy, because each neighbour
is sometimes in a batch with its other side. Cuts and loss take 4% of the frames. No constant moves the mean by more
than a second.

## Longer turns for files

A turn of 40 ms held two pieces of a file, each pair with its own header and custody signal. Turns of 100 ms took flap from 280.5 s to 278.1
on 18 seeds, and the worst from 285 to 283. Three or four, by the build, still miss the target.

None of these gained another second: a stock that suits each relay's place in the chain, sending as soon as granted credit goes unused, larger
batches, faster probes and deeper savings. A table of each link's rate in each combination shows why. The middle relay idles
while its neighbour takes in, but that neighbour needs nearly all of those spells for its own intake.
