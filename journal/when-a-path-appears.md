# When a path appears

*mid* is fleet-day at half the size and length. All seeds were tuned on.

## Several holders, one path

With more copies abroad, the last path to the post cost 10.2 sends a reading where 7 would do. Every holder asked whether its
pieces were still wanted, every one was told yes, and each sent them as far as the node where their paths met. A relay
that held the pieces itself also answered yes, on the ground that an offer to it costs nothing. That is true only of its neighbours.

Now a go-ahead names pieces, and goes to the first who asks. Silence is the refusal, so a lost record costs time and
nothing else. Pieces that were cleared also skip the offer at each hop. With other changes of the same hour, mid 1 went
from 3,867 MB to 3,682.

| patience | mid 1, 2, 3: ratio | MB | |
| --- | --- | --- | --- |
| 2 s | 1.130, 1.153, 1.140 | 3,738, 3,864, 3,399 | |
| 4 s | 1.131, 1.156, 1.142 | 3,682, 3,755, 3,320 | |
| 7 s | 1.138, 1.157, 1.152 | 3,671, 3,686, 3,282 | four readings broke the 30 s promise |

Those four showed a fault that the old asking had too. On a path that keeps changing, custody passes back through nodes that
still hold the piece, and each of them asked afresh and waited. Now a piece that is forwarded counts as vetted whether or not it
was new, and a young one never asks. Patience is 2.5 s.

A test with two holders then found that the second still sent 26 of 40 pieces. A busy flow got a notice only every 3 s, just
after its patience ran out. Notices now come every 1.5 s.

## Short connections

A path to the post often lasts 4 to 12 s, and breaks at the carrier's end. I expected to gain by letting the first sensors queue
more, so that the load would be past the break in time. Queues of 3 and 10 s in place of 0.6, a longer queue only for passing
carriers, and detours for every flow however small each moved the ratio on mid 1 to 3 by 0.006 or less, both ways. None was kept.

## Files on long routes

Files were 4.9 of fleet-day's 16 GB: each byte was sent 10 times, though the best-placed piece of a file crossed 5.7 links. A drone
poured its photograph into any chain of sensors that led to a post, the chain broke before the 40 s that this takes, and the drone
still had to deliver the whole.

| a roaming carrier waits for the route to last | mid 1, 2, 3: MB |
| --- | --- |
| no time | 4,661, 4,572, 3,943 |
| the file's airtime over all hops, less 40 s | 3,967, 3,980, 3,636 |
| three times that airtime, less 60 s | 3,999, 3,948, 3,455 |

I expected files to pay for it. Their mean time over the floor on mid 1 went from about 135 s to between 137 and 175 s, in later builds. I kept the milder
rule, capped inside the 60 s of the promise. It does not apply to a direct link, or after 20 minutes: on a slow radio every
contact is shorter than a file, and the file would never have left.

## Slow radios

A turn was 40 ms of airtime, which at 50 kbit/s is less than one reading. So each had its own header and custody signal, and an
offer covered two. Turns of at least 1,400 bytes and offers of 4 KiB took slow-day's ratios from 1.66, 1.92, 1.74 and 1.40 to
1.60, 1.86, 1.69 and 1.36. Twice that gained nothing more. Nor did sending copies newest first, or forbidding them on slow links.
