# Rounds where the mesh is calm

## The problem

[Rounds](rounds-on-modems.md) served crowds well, and the light meshes that most users have worse than contention did. In `lora-valley` the median
wait was 3.3 s against 0.4 s, and the p99 43 s against 16 s. A LoRa road of 12 hops had a p99 of 63 s against 9 s. A camp of 44 on stock RNodes got
61% through in 30 s. After a jam of 20 s, real processes took 300 to 400 s.

## Where the time went

Each datagram of the slowest minutes was listed with who had heard it.

| case | cause |
| --- | --- |
| the valley's median | Its post had eight children, so it took bookings and called every 1.4 s. A new node has under half of the savings that it could hold, so the post also paused for 5 s with 11 s of airtime in hand. |
| its p99 | That allows 57 readings, and the first two minutes have 96. So the p99 is the cold start. Outer cells joined at once, 40% of long frames were lost, and they drowned the relays that had yet to join the post. |
| the road | An answer that came after a turn had no cover, and waited for a gap. A call that the modem had held back was taken for missed and sent again, over the frame that it awaited. After a few failures, two neighbours drew from 256 slots, and left the air idle for 12 s. |
| the jam | Meetings were given up, and the joins, mirrors and copies that followed took minutes. |
| RNodes | Each turn had a guard of 400 ms for 120 ms of frame. |
| alerts in overload | A child waited for the pace of a burst that was long over, and a relay with an alert went on inviting backlogs. |

A cold start of the valley needs about 60 s of airtime in all, for 24 joins of 550 bytes and 40 hops of a first reading of 416. About 24 s of that are at the
post. A perfect schedule would end at about 40 s, and the p99 of 8 s needs an end by about 65 s.

## What each change gained

Tuning used seeds 1 to 14. A *cold start* is the valley's first 240 s, and its figure is the 50th longest wait, which is close to the whole run's p99. Means of
eight seeds differ by 15% by chance, so smaller gains are not proved.

| change | case | before | after |
| --- | --- | --- | --- |
| Replies at once, and holds that cover them | road, p99 | 57 s | 35 s |
| Noticing that the modem has waited | the same | 36 s | 22 s |
| Asking after a long call, and not repeating it | the same | 16 s | 11 s |
| No turn only to acknowledge a repeated signal | the same | 11.6 s | 8.2 s |
| No window after a node's own reply | road, median | 3.1 s | 2.4 s |
| A lull before beacons | cold start | 45 s | 24 s |
| Meetings that outlast a jam, with ample savings and released holds (together) | jam, p99 | 123 s | 45 s |
| Prices that allow for three times the collisions | jam, the worst | 107 s | 48 s |
| Bookings by real airtime, and not by reservations | a slope of 77 at 250 kbit/s, median | 3.6 s | 0.1 s |
| No bookings on an erratic modem | camp of 44, p99 | 63 s | 3 s |
| A window of 4 slots for each neighbour, in place of 16. It was left at 8 | grid of 30, p99 | 13 s | 9 s |
| Bursts only for the child that has just spoken | cold start | 20 s | 16 s |
| No turns for readings while something urgent waits | overloaded road, median alert | 12.4 s | 8.6 s |

The trials also showed a turn of 320 bytes at 3 kbit/s that was never given, since urgent data for the same child had cut the round to a second.

## What failed

- **One child a call** (`experiments/one-child-a-call.patch`). The guess was that pairs are safer where cells overlap, as under contention. The cold start sent a quarter more
  bytes and was no quicker. Two exchanges that never pause spoil each other, and neither hears the other's holds.
- **Backing off harder.** Wider windows, slower recovery and a silence after each failure all left the cold start as it was. Only the order of the joins moved it.
- **Replying during another cell's exchange.** The cold start went from 20 s to 34 s.
- **An ample turn after each hello.** It saved a step, and its reservation cost more.
- **A shorter pause in a quiet crowd** (`experiments/shorter-pause-on-quiet-air.patch`). A star of 24 went from 1.5 s to 0.9 s at the median, but its post spent too much more
  airtime beside a sensor in a crash loop.
- **Rounds of two or three frames beside other cells.** Alerts in an overloaded grid were quicker, and a fifth to a third fewer readings arrived.

The aim was also to remove rules. That was not met, since about ten came and none went.

## Results

These seeds were not used for tuning. Both engines ran on the same build, which had other changes to routes and bursts too.

| case | rounds | contention |
| --- | --- | --- |
| `lora-valley`, three seeds: readings' p99 | 13.1, 14.5 and 15.5 s | 20.9, 24.4 and 18.0 s |
| the slowest task | 7, 3 and 7 s | 4, 12 and 12 s |
| late messages | 8, 2 and 12 | 27, 28 and 20 |
| a jam and a relay's kill, four seeds: the worst | 22 to 57 s, none late | 110 to 156 s, 9 to 42 late |
| the same with an RNode's timing, two seeds | 47 and 50 s | 140 and 175 s |
| its cold start, median | 12 and 21 s | 7 and 3 s |
| road of 12, three seeds: p99 | 7.3, 14.2 and 4.6 s | 6.9, 9.8 and 4.4 s |
| 400 ms of jitter, p99: camp of 44, star of 24, grid of 30 | 2.4, 15 and 19 s | 27, 25 and 17 s |
| 20 ms of jitter, p99: star and camp of 90, grid of 48, and a star of 540 at 50 kbit/s | 4.3, 4.9, 23 and 12 s | |
| `light.py`, 30 seeds from 7001 | 22 kept, 7 late, and 1 saturated a radio | keeps 3 of those 8 |
| at ten times the load, two seeds, the slowest alert a hop: road of 6, grid of 24 | 8 and 8 s; 35 and 18 s | |

[The figures](../docs/figures.md#drivers-on-stand-ins) have the runs on real processes.

## What bounds the misses

**The valley's 8 s.** The cold start still ends at about 90 s, which is twice the limit. Each first reading is 350 bytes on each hop, and a quarter to a half of the outer ring's long frames are still lost. A modem
holds a datagram until the air is quiet, and then sends it into the very reply that it could not know of. Shorter first readings would help most.

**Trees in which all read in the same second** (`light.py` 7007, 7016 and 7023). Contention keeps those. The late readings come when a wave of signed receipts meets such a second.
The post's long calls to several children then go unheard, since no frame has covered them.

**A grid near its limit without bookings.** Of 30 LoRa sensors' frames, 35% collide. A reply takes 28 bytes where contention's takes 15, since a relay's signals differ by flow and are no dittos.

**Alerts in an overloaded grid.** Nothing makes a cell give way to another cell's urgent claim.

**Real RNodes.** They wait longer as the channel fills, which the simulator's even jitter leaves out. Their valley now catches up, but misses the 90 s.
