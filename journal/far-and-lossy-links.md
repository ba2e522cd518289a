# Far, lossy and poor links

Figures are from `sim`. Rules were chosen on seeds 1 to 5, and the first table is for seeds 211 to 215.

| mean (worst) | before | now | target |
| --- | --- | --- | --- |
| `overrated`: tasks; readings | 7.7; 7.6 s | 1.9 (3.1); 2.2 (3.3) s | 3; 5 |
| `echo`: tasks; readings | 38; 40 s | 30 (39); 24 (25) s | 22; 14 |
| `echo`: bytes; closing | 6.7; 16 | 6.4 (6.5); 3.4 (3.5) | 3.2; 5 |
| `fringe`: drain; bytes; fresh readings | 1.63; 2.0; 7.3 s | 1.55 (1.75); 1.64 (1.69); 6.3 (7.1) s | 1.4; 1.5; 3 |
| `satellite`: drain; tasks | 1.90; 2.5 s | 1.72 (1.77); 2.6 (3.2) s | 1.42; 1.5 |

## Marks

A hub that was set twenty times too fast queued seconds of handshakes and padded frames before any pair came back. Its first round trips
then held timeouts at 5 s for minutes. Now a mark can time any datagram, from the first handshake on, and an untimed radio sends 10 kbit/s. The mark is a
new kind of datagram because a pair of frames needs a meeting and two frames' worth of data, and the harm was done before either.

| estimate | saturated, of 4,000 hard meshes (`overrated_mesh`) |
| --- | --- |
| the closest three of nine gaps, clamped at the setting | 40: the clamped ones always agree |
| of sixteen, unclamped | 10 |
| the same, or the median if none agree (chosen) | 3, all with 30% of datagrams delayed at random |

A repeated handshake has the same bytes, so it could follow the mark of a try that was lost. A newcomer then took 100 Mbit/s for 20 kbit/s, and its
peer, long settled, sent no more marks. Gaps that long are now refused, and a new peer is owed six samples.

## Poor links

A third of `fringe`'s bytes went over links that lose most full frames. Losses were ignored for 12 s after any cut of the governor while arrivals still
counted, so frames stayed long, or grew. Now both are ignored, and only behind a queue of 200 ms. Short cuts were then blamed on length, so data that is lost with a probe does not count.

Records alone take 1.25 bytes, and padded frames 0.15. The post's radio is 87% busy from 8 s on; its notices, the cold start and the last 8 s make up the rest of the drain.

## `echo`

The 40 s were mirrored readings that were offered at each of ten hops. A custodian's few bytes now go unasked if a round trip is worth 64 times as much.
The closing bytes were probes after two lost beacons, five to a round trip. A new meeting also took 25 frames to learn that it was lossy.

| seed 1 (`experiments/far-link-knobs.patch`) | tasks | readings | bytes |
| --- | --- | --- | --- |
| no echoes; the tail repeated with the probe; acknowledgements sent twice | 35 s | 27 s | 4.9 |
| the same, with echoes of urgent records | 32 s | 27 s | 5.5 |
| echoes of all | 36 s | 23 s | 6.3 |
| and the tail repeated with the probe (chosen) | 33 s | 22 s | 6.7 |
| and acknowledgements sent twice | 24 s | 23 s | 6.6 |

Tasks vary by 10 s between timings, with the luck of one lookup. The targets pull apart. Records take 1.9 bytes, so at 25% loss, with headers and greetings, 3.2 allows no echo at all.
A reading from the rim needs 6 s for a route, 2.5 s for its query and 5 s for ten hops before any loss.

## `satellite`

Credit counts frame numbers, and in 1.3 s a node sends more acknowledgements than a grant covers. So grants were spent before they came, and the post's answers
once waited 40 s. Mending that alone gained nothing, since the starved lane had been merging notices. Runs of an eighth of a round trip halved those.

Not booking the first grants, slower growth of credit and calling a sender's radio open were no better. Keeping credit while the lane's window is full was far worse: the sender
spent its hoard flat out, and no acknowledgement got through. The link now carries 73 s of airtime at 86%, and starts in 8 s, so 1.63 is the bound. The slowest tasks wait 1.3 s for a lookup.
