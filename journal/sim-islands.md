# Making the simulator fast enough for the fleet

## The problem

The first simulator was one event loop for the whole mesh. With the real node it reached 1,721 s of `fleet-day`
(seed 1) in 412 s of processor time, so the whole 10,980 s would have taken over 40 minutes. The target is 15.

All figures here are from a 32-core AMD EPYC virtual machine that was shared and often overloaded (load averages of
40 to 400). Runs in one table were made at the same moment, so their ratios mean more than their sizes.

## What the profile said

It was flat: on `fire-day` no function had more than 3.4%, and the simulator and radio model together had 13%.
Functions that do almost nothing, such as reading a simulated disk's free space, had over 2%. That suggests cache
misses: consecutive events belong to unrelated nodes, and thousands of nodes do not fit in a cache.

## Options

| First 300 s of `fleet-day`, 4.1 million events | Event loop, s | Processor time of the whole run, s |
| --- | --- | --- |
| One loop | 66.0 | 67.1 |
| Islands, one thread | 48.6 | 50.4 |
| Islands, one thread, huge pages for the heap | 49.1 | 50.2 |
| Islands, eight threads | 16.7 | 50.3 |

The usual parallel simulation, with the radio's delay as lookahead, does not apply: a half-duplex radio makes a
sender wait for its receiver with no delay at all. But the simulator knows the contacts in advance. Nodes with no
contact in a span of time cannot affect each other, so each connected part can run through the span alone.

| Span, s | Islands at 1,000 s | Largest | Islands at 5,000 s | Largest |
| --- | --- | --- | --- | --- |
| 2 | 753 | 232 | 774 | 465 |
| 5 | 740 | 232 | 765 | 469 |
| 10 | 737 | 232 | 749 | 489 |

The islands hardly merge as the span grows, so it is 10 s. Each island gets its own dice, drawn in a fixed order, and
its log is merged in that order, so the record is the same bytes on one thread and on eight.

## Wrong guesses

- We expected two or three times on one thread from the cache alone, and got 1.35. Most of an event's cost is real
  work in the node and the link: even `valley`, with 48 nodes, took about 5 µs an event.
- Huge pages gave nothing on top of the islands.

## What is left

The whole of `fleet-day` (seed 1, 149 million events) took 17 minutes on eight threads, 33 minutes of processor time
and 3.2 GB. [sim-cost-of-an-event.md](sim-cost-of-an-event.md) goes on from there.

Eight threads give 2.9 times, not eight. The largest island bounds it, and a connected mesh is one island:
see [sim-lockstep.md](sim-lockstep.md).

## Smaller choices, not measured against their alternatives

- Deadlines are in a tournament tree with one leaf a host. Nearly every datagram moves a deadline, and a heap would
  fill with stale ones.
- A broadcast is one entry in flight with a list of hearers, and datagram buffers are reused.
- The radio model counts in nanoseconds, since microseconds would round a short frame at 100 Mbit/s by a fifth.
