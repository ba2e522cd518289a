# Measuring radios, and slowing them

## The problem

The link trusted its settings. With a price of 1 ms on each frame, real-day saturated 22 radios. On `overrated` tasks took 117 s. Nothing slowed
a node whose channel was full. Figures are from `sim`, on seeds 1 to 3.

## The gauge

Round trips cannot tell the price of a frame from the delay of the path, and the gap between two frames that were queued together can.

- *Timing any frame that followed another closely.* Eight senders interleaved, each seemed eight times as slow, and the hub fell to 12% busy. Pairs are now sent on purpose, with [marks](far-and-lossy-links.md#marks).
- *Believing any gap.* Two late frames made a radio seem to carry 1 kbit/s, and a crowd's beacons made one seem too full to send. Neither was ever measured again.
  An estimate that silences its own source needs bounds.

## Sensing load: by delay, or by hearing it

In the second way each beacon says how much its sender sends, and all scale down when the sum passes 85% (`experiments/heard-load.patch`).

| | neither | by delay (chosen) | by hearing |
| --- | --- | --- | --- |
| two pairs on one channel: fullest 10 s; urgent p99 | 100%; 0.16 s | 88%; 0.10 s | 89%; 0.04 s |
| four pairs | 100%; 3.4 s | 88%; 0.17 s | 94%; 0.24 s |
| real-storm: drain; tasks' p99 | 1.57; 1.45 s (seed 1) | 1.58; 0.97 s | 1.48; 1.85 s |
| heal-storm: drain | 1.27 | 1.27 | 1.96 |

A node cannot hear whether its channel is shared, so hearing slows radios that have room. Beacons are also too rare to keep queues short.

Delay alone took flap from 277 s to 348, since frames wait for a busy relay. A delay is now excused if either end is full. At first that let one fast
pair keep 80% of a channel, so an end counts as full only with traffic both ways, or several senders. A cut to 85% with faster growth drains
real-storm in 1.47, with tasks at 1.18 s. Batches of eight, and a tolerance of four frames, gained nothing. Without `Hold`, fresh readings took 3.7 s, against 2.1.

## When no answer comes

The governor steers by answers, and a channel full of probes brings none. Sixty sensors with no post delivered 605 readings of 18,000. With one
strain for all of a radio's probes, all arrive. Counting probes to peers that had left delayed a carrier's partings, so only peers that are heard count.

It is not enough. Of 36 large meshes in the fault search, 11 did not recover before it, and 6 still do not. Those that were read are shared channels of 50 kbit/s, full of
frames under 30 bytes, with half of them dropped. Acknowledgements, grants and requests for credit still bypass the governor, and a meeting that begins in a queue takes the queue for its
shortest round trip. Those are the next things to try. A mesh held to 15,000 datagrams a second also still fails.

There was a cliff too: 49 nodes in earshot delivered 52 readings a second at half of the channel's rate, and 3 at its full rate. Capping each node's share in a throng, growing it more slowly and
counting varying round trips as a queue (`experiments/throng-cap.patch`) ended the drops there and kept tasks under 0.6 s at ten times capacity. But readings were no better, `camp` delivered a quarter of
its readings, and flap took 300 s. The three changes were not tried apart.

## The cliff was mirrors

We blamed the link, and `kinds.csv` showed otherwise: mirrors took 144 s of a 270 s run, and readings bound for the post 33 s. Goodput halved 20 s in, before any queue
dropped much. Once receipts are 12 s late every sensor mirrors, outside the post's credit, and receipts get later. The storm of small frames came a minute afterwards.

Now, in a crowd whose governor has cut in the last ten minutes, mirrors of readings and files that have a route take a tenth of the channel together. Each is
answered and paid for before the next, so lateness slows them. That needs a time for each neighbour: the governor cannot tell a mirror from a delivery.
The price is that an overloaded crowd's backlog stays longer on one disk. Before, it reached a second disk and hardly ever the post.

| 49 in earshot, at the channel's rate, seed 1 | readings a second | tasks' p99 |
| --- | --- | --- |
| before | 2.6 | 103 s |
| slower growth, and first round trips cleared of queues; mirrors free | 7 | 3.5 s |
| mirrors paced for 12 s after a cut | 36 | 21 s |
| for 60 s | 56 | 10 s |
| for 600 s (chosen) | 64 | 1.6 s |
| always, which would also slow radios that share nothing | 65 | 0.7 s |

Seeds 2 and 3 went from 2 and 4.5 to 65, with tasks at 0.9 and 4.5 s. Five times the channel's rate gives 64, where it gave 1.

Over three hops the cliff remained, until [every question paid](every-question-pays.md). A third of the channel's rate delivers 31 to 34 a second, and its full rate 9 to 22 (before, 10 to 12). Most nodes there hear eight or fewer, and are not paced.
Nor does this help a mesh held to 15,000 datagrams a second, or the large meshes that do not recover: in the one counted, mirrors take a thousandth of the air, and frames average 41 bytes.
Of 72 large seeds 8 failed before, and 9 do now. The ninth, 2000000013, has the same storm either way, but it now ends 20 s later and two readings miss the limit.
Charging acknowledgements to the governor, spacing probes by the number of meetings, slower growth and clearing first round trips mended none of four such seeds
(`experiments/overload-knobs.patch`). The last did lift three hops from 15 to 19 a second on one seed, but takes a far peer on a radio with a near one for a queue.

## Long round trips

On `satellite` each small request for credit booked 1.3 s of the truck's radio, which then stood idle. Credit there is now earned, and the drain went from 2.5 to about 2.
Readings, notices and framing need 78 s of a link whose floor is 57 s, so 1.6 is the best possible at 86%. A larger allowance made it worse, and letting grants wait for a ride changed nothing.

## A receiver that had timed only a handshake

A script on real processes failed once in CI: a sensor had 208 kB of a 300 kB file after a minute, on a wire of 200 kbit/s.
The first guess was that the governor took the slow wire for a queue. In virtual time, a path slower than its radio kept over 70% of its
rate at every rate and jitter that we tried, so that was wrong.

Stalling the script's wire at random for 12 to 30 ms brought the failure back. The sensor had timed one handshake, late, and so took its
radio for 19 to 49 kbit/s and granted credit at that pace. The post owed six samples to new peers, but another neighbour's reports paid them.
It then sent one mark in each second of airtime at the 2 Mbit/s that it believed in, which was one in 40 s.

| who gets further marks | runs of 120 that took 60 s or more | the slowest | the link's other tests |
| --- | --- | --- | --- |
| nobody | 11 | over 70 s | pass |
| each peer of a backlog, until it has timed six | not run | | a hub of 200 strangers is 90.01% busy |
| the same, counting its crowd's handshakes | 0 | 51 s | a relay passes on 98.7% in place of 99.3% |
| only a peer whose grants come far later than its crowd explains (chosen) | 0 | 54 s | pass |
