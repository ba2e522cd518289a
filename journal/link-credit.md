# Keeping a shared half-duplex radio just under 90%

## The problem

A datagram occupies both ends, so a radio's busy time is mostly decided by other nodes. It must stay under 90% of any
10 s with any number of senders, reach nearly that at a bottleneck, and keep queues so short that a task is not held up.

## Options

- *Rate leases*, where the receiver tells each sender a rate. Not built. They need an estimate of demand, and in a heal
  storm senders finish all the time, so leased airtime would often go unused.
- *Credit in bytes.* Not built. The receiver cannot know how long a lost frame was.
- *Credit in frame numbers*, past the largest received. Chosen. A lost frame redeems itself when a later one arrives,
  a repeated grant is harmless, and the grant doubles as the acknowledgement.

The limit itself turned out to be the easy part. A radio cannot be more than 100% busy, so once the gate closes, credit
that is still out overshoots by only 13% of itself. The hard part is short queues without idling.

## Two clocks

`used` counts real traffic; `booked` counts credit when it is granted. Eight senders into one hub, 2% loss at 1 Mbit/s
and 0.5% at 20 Mbit/s, with an urgent record from one of them every half second:

| `booked` runs at | its savings | hub busy | urgent wait, median and p95 | the same at 20 Mbit/s |
| --- | --- | --- | --- | --- |
| the share | 80 ms | 86.8% | 18, 74 ms | 5, 6 ms |
| 100% | 80 ms | 87.1% | 38, 121 ms | 30, 62 ms |
| 100% | one frame | 87.1% | 16, 33 ms | 5, 7 ms |

At 100% with small savings, grants never overlap, and the spare 13% absorbs credit that goes unused. (The default is
now two frames, which did slightly better on chains.) With 1 s of delay this failed: `used` learns too late, grants came
in waves, and the hub was 52% busy. Booking at the share on long round trips gave 74%.

At 30% loss one sender got 62%, since every lost grant stalled it until a probe. A second grant under way gave 79%.

## Wrong guesses

- *A sender that holds credit should expect an answer soon.* A hub that serves eight receivers in turn takes a long time
  to spend a batch, and probed all the while: 6.9% overhead, against 3.3% once it waits until its credit is spent.
- *An acknowledgement's delay can be rounded.* Rounded up, it could exceed the round trip, and the sample fell back to
  the whole 700 ms. Timeouts swelled, and the slowest of eight senders got 76% of the fastest's share. It now gets 97%.
- *Each probe deserves an answer.* When 50 senders started at once, their probes queued behind their own data, and
  the hub answered 751 in half a second: 1.9% of all datagrams were dropped. One answer for a bunch, and half the
  allowance, gave none.
- *Acknowledging at once is free.* Waiting one batch time for a frame to ride on cut bare acknowledgements on slow-day
  from 1.23 to 0.99 million, and on heal-storm from 225,000 to 155,000 (other constants changed in the same runs).

## Figures

From `cargo test -p embermesh-link -- --nocapture`. With 1 to 300 senders at 1 Mbit/s the hub is 87.1% to 87.2% busy,
88.5% in its worst window, with no drops. An urgent record crosses a loaded hop in 16 ms, and 60 ms at p99. A record of
315 bytes costs 323.3 in a backlog at MTU 1400, both directions together.

Two links wired together in one thread, release build, on a busy shared machine: 2.7 µs a full frame for both ends
(500 MB/s), and 1.3 µs a small one, encryption included.

## Later: trunks, tasks and long delays

Those figures are from a share of 87.5% and batches of 6. The share is now 88.5%: [link-relays.md](link-relays.md).

A chain of 20 Mbit/s relays in the heal storm was 80% busy. The guess was that it needed more frames in hand. Seed 3:

| | drain over its floor | task p99 after 5 s |
| --- | --- | --- |
| batches of 16 | 1.48 | 0.83 |
| 6 ms more lead, and 5 ms more savings | 1.42 | 1.13 |
| batches of 32, with that lead | 1.50 | 1.05 |
| batches of 8 (chosen) | 1.43 | 0.73 |

A task on a saturated chain of 1 Mbit/s relays waits about 50 ms at each hop, and only 5 of them in the link. The rest
is in the radio's queue, behind two or three frames that are waiting for a busy receiver, which the sender cannot see. A
lead of one frame cuts that by a sixth but costs 3% of the drain. Repeating urgent data in the first probe changed nothing
measurable.

At 100 Mbit/s and 1 s of delay a radio was 21% busy, bound by 16-bit frame numbers and a window of 16 MiB. Numbers of up
to 21 bits, and a window that follows the round trip, give 86%.
