# Messages that a modem kept waiting

The fault search found each of these. The cases are in `crates/lab/tests/promises/cases`.

| case | cause | fix | timings that fail, before and after |
| --- | --- | --- | --- |
| 1172: readings lost | One back-off served all peers, so a peer with 60% loss held up a good one. | Other peers wait for two frames of it at most. | 4 of 1,000; none |
| 5000020454: a file never arrives | At 1%, even a bare reply waited until a full frame had been earned. The peer repeated itself meanwhile, and that took all of both allowances. | A reply or an urgent frame waits only for its own airtime. | 11 of 20; none |
| 5000020526, from seed 5000020525: a task lost | The sensor missed its post's first beacon, and listened for 30 s before it spoke. | It listens for about 15 s, unless it hears others joining. | 42 of 100; none |
| 5000500249: readings never arrive | Lookups had a purse that knew nothing of the duty cycle. | They get an eighth of it while the normal lane cannot send. | the seed; none of 3 |
| 5000001186: a task lost | With bursts and shorter waits, a post never found a gap in which to call a relay. | It calls straight after that relay's beacon. | 11 of 100; none of 200 |

I expected paying for each frame's own airtime to mend the third. Alone, it left all 42. The shorter handshake brought that to 28, and the shorter listening, with a closer estimate of the next frame, to none.

Seed 5000020205 was listed as a stall. It was 560 kB crossing a lossy link at one frame for each round trip, and bursts have mended it.

## An honest trunk became a suspect

On `order`, seed 40001, readings to one post were late from 157 to 190 s. A hub had carried some flows only until the routes settled. After 130 s it took them to have stopped, expected their receipts,
and routed a whole region around its neighbour. Receipts of other flows used to hide this, until first receipts were moved later. A relay now waits for a flow's whole patience before it suspects anybody.
