# A way of sending for radios whose frames collide

## The problem

With collisions, `lora-valley` delivered none of 5,760 readings, and `order` 43%. Probes, repeats, bare acknowledgements and handshakes took four fifths of the air.
Two trials had shown that a simple link, with cuts in the node's own talk, could come close to a plain protocol. The better of them had no cryptography, prices, bans or crowd control.

## How it was measured

The node's own cuts were being written at the same time. So unless a figure says otherwise, the link ran under the node of e0e66312 with the trial's cuts:
receipts every 600 s, no queries, mirrors or checkups, no routes to far sensors, and abridged heads. Readings were 30 random bytes, which made a run of 56 to 60 bytes.
The valley had its duty cycle of 10%. Tuning used seeds 1 to 16. *Late* means that the 30 s promise was broken.

| seeds from 20,001 | readings' p99, s | after the first 150 s | tasks' p99, s | late | bytes a message and hop | target |
| --- | --- | --- | --- | --- | --- | --- |
| `lora-valley`, five | 12.1 (worst 12.9) | 9.5 | 6.2 | 1.4 | 125 | 8 s; 10 s; 110 |
| `quiet-night`, four | 1.0 (1.2) | 1.0 | 2.9 | 0 | 112 | 1 s; 2 s; 95 |
| `order`, four | 2.4 (2.7) | 1.1 | 5.6 | 0 | 135 | 2 s; 3 s; 110 |

Most targets are missed. The link's own share of an exchange is 26 bytes. In the valley a third of the frames are also repeated, and the first 150 s hold about 45 of the 57 readings that decide the p99.

Under the real node at cae16fea, with real bodies and before routing's cuts, the figures were these:

| | readings' p99, s | tasks' p99, s | late | bytes |
| --- | --- | --- | --- | --- |
| `lora-valley`, 20,001 to 20,003 | 833 to 1,029 | 11 to 39 | 662 to 824 | 120 to 136 |
| `quiet-night`, 20,001 | 1.2 | 4.2 | 0 | 88 |
| `order`, 20,001 | 6.8 | 11.6 | 0 | 137 |

The valley delivers everything, but its cold start lasts 20 minutes. After the first half hour its p99 is 10.5 s (seed 20,002). In the first 900 s the post sends 222 signed receipts
and 35 hellos, which take about half of its duty cycle. Letting invitations borrow from the reserve, so that readings go before those, left as many late, and was dropped.
On real processes at 6843e27a, the first ten minutes delivered 203 of 432 readings, and the simulator 201.

## The design

**Two engines, or one meeting with two ways to send.** One meeting could move between radios without ending, but credit, the governor and liveness all reach into its lanes.
Two engines behind a thin `Link` left the IP digests unchanged. The price is a second handshake for two nodes that share both kinds, and a `Down` and an `Up` at each move.

**A parcel that grows, in place of byte offsets.** One bit names the parcel and five acknowledge a frame, so two lanes cost 12 bytes a frame. The trial's one stream cost about 17.

**No frame for several neighbours.** It gained 5% in the trial, and needs a key that they share.

## What each part gains

Each row leaves one part out, at 8f15f1e6. The valley is the mean of five unused seeds. The overload is the link alone in that valley, on eight seeds, at ten times what it carries and with no duty cycle.

| left out | valley: p99, s | late | bytes | overload: readings in a frame's time | tasks late, of 784 |
| --- | --- | --- | --- | --- | --- |
| nothing | 13.1 | 5 | 125 | 1.16 | 0 |
| riders that need no acknowledgement | 25.5 | 28 | 147 | 1.15 | 0 |
| room for others' replies | 43.0 | 62 | 137 | 1.10 | 0 |
| waits that grow with the load | 38.7 | 23 | 135 | 1.26 | 32 |
| the depth in calls | 35.6 | 55 | 129 | | |
| the rest between handshakes | 16.2 | 13 | 126 | | |
| a relay declines backlogs | 12.9 | 6 | 125 | **0.37** | 57 |
| a declined sender waits to be polled | 12.7 | 6 | 125 | 0.91 | 3 |
| one invitation at a time | 12.9 | 3 | 127 | 1.04 | 12 |
| long frames are invited | 14.1 | 7 | 126 | 1.20 | 4 |
| giving way to those nearer a post | 14.1 | 4 | 126 | 1.18 | 0 |
| replies wait for others' invited frames | 13.0 | 6 | 125 | 1.15 | 0 |
| sensors listen at first | 12.2 | 3 | 124 | | |
| frames stand in for beacons | 12.6 | 5 | 126 | | |

Giving way and holding replies look useless there, so I removed both. At a load just under the peak, the valley then carried 0.74 in place of 0.96, and they went back.
Listening at first gains nothing that these runs can show. Frames in place of beacons save 2 bytes a hop on `quiet-night`. Without the depth, `order`'s slowest first reading takes 80 s in place of 11.

## A cold start under a duty cycle

On `lora-valley`, single old readings waited ten minutes after the start. We blamed the post's early receipts, hellos and adverts. At ec1674c1 they are few: in the first 600 s of seeds 1 and 2 it
sends 28 to 36 receipts, 13 hellos and 8 adverts, in 600 datagrams. Most of those are replies, and it uses about 7% of the time even once it has settled.

The long waits on seed 2 were behind a relay with five children. It spent its first gift, and then ran at 7.7% of the time though it earned 8.8%, because an eighth went to the urgent lane's reserve for 20 minutes.
Fresh readings took nearly all of the rest. So a modem now sets aside a 32nd, once it has four frames in reserve. Over the first 3,000 s of seeds 20001 to 20160:

| | an eighth | a 32nd |
| --- | --- | --- |
| readings that take over 31 s: mean, and worst run | 127, 423 | 100, 257 |
| runs in which a reading waits over 300 s | 47 | 16 |
| longest wait of a reading, in s | 1,186 | 726 |
| tasks that take over 31 s, in all runs | 26 | 28 |

The price is that the reserve takes 80 minutes to fill at 10%, so an early burst of urgent messages finds less of it. Setting nothing aside gained little more on seeds 1 to 5.
No other value tried for the scatter, the back-off, the length of a turn, the yields or the rests was clearly better there, and a narrower scatter doubled the late readings.

Every run still has over 55 late readings, mostly from the first four minutes. The channel is full then: there are 24 first handshakes, and a flow's first readings take about a frame each, against 50 bytes later.
A sensor also stays with a relay that is short of airtime, though it has met an idle one.

## What failed, and wrong guesses

- **The trial's back-off alone collapsed** on three seeds of four. All who had waited for one reply started within 0.3 frames, and a post invited two senders at once.
- **I expected the node's choice of company to do the cold start.** It gives up on a neighbour after seconds, and LoRa trees came out deep and slow. The link now knows the distance to a post.
- **The one who is called sent the offer,** as on IP radios. Its neighbours' modems held their frames during it, and then ruined the answer. A short `Proceed` now comes first.
- **A ceiling on the load** of 45% made things far worse, since it stops the relays, which hear the most. Refusing invitations above 65% left a lone link a third of its rate. A short pause after each frame replaced both.
- **Asking senders to gather whenever the load was high** made more readings late. It is now done only for a duty cycle.
- **Withholding acknowledgements when the duty cycle ran low** brought 28 repeats from each sender. Replies may now borrow from the reserve.
- **Guessing that the modem had deferred a frame** gained nothing.
- **Guessing when a peer no longer waits to be polled** forgot backlogs for up to a minute, and made 30 readings late on `order`. It now takes an acknowledged invitation.
- **Letting neither of two crossed offers stand** seemed safe, as the repeats are random. A duty cycle kept both ends in step for ever.

## What it costs, and what is left

- The waits that keep a cold start from collapsing lengthen the steady tail. Shorter ones gave a p99 of 7 to 8 s after the start, with more late readings during it.
- The post's bare replies take about 6% of the time, and its duty cycle leaves it 8.8%. A task that is sent before routes exist sets off lookups and copies in the urgent lane.
  Of 16 short cold starts with five times the tasks, one or two then took many minutes to settle.
- A dead relay in the valley is given up in 12 to 25 s. Runs with one had about five late readings, their start included.
- After the post had been away for 30 minutes, everything arrived on all four seeds. On the one that was traced, that took about 35 minutes.
- One frame for each round trip wastes most of a fast modem. Several frames for each invitation could nearly double a carrier's rate at 50 kbit/s, and were not tried.
- A reply waits a fixed 5 ms for the disk. On a slower disk the custody signal misses it.
- For sleep: a peer is given up by tries and never by silence alone, beacons promise their next, and one gate decides when a radio may begin anything.
