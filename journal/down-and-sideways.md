# What goes down or sideways in rounds

## The problem

Under [rounds](rounds-on-modems.md), `order`, `firmware` and `quiet-night` were all worse than under contention
([the figures](sleep-and-casts-in-rounds.md#the-gates-are-missed)). They are meshes of up to 25 hops at 50 kbit/s.

The tuning cases were the first 700 s of `firmware` with a file of 150 kB, the first 600 s of `quiet-night`, and the *branches*: the two hubs with
the heaviest branch in each of seeds 1 to 6 of `order`, each cut out with its sensors. The mean of the branches' last members varies by about 1 s with timing alone.
Other changes to rounds landed meanwhile, so compare rows only within a group.

## Where the time went

**The least that an order needs.** A member's task takes 104 bytes on each link, of which 64 are its signature. A heavy hub has about 90 members, which is 43 calls, or 2.2 s. Its
heaviest branch of 50 takes 1.2 s a hop, and the first two hops cannot send beside the hub. Each of 20 further hops adds 65 ms. That is about 6 s.

At the start, the branches' median member had it after 14.7 s, the 90% after 56 s, and the last after 39 s in the mean and 82 s at worst. Around the hops of the last
members, the air was 10 to 50% busy, so they mostly waited. The traces showed why:

1. **The order passed for a full mesh.** A hub's tails took its load over a half, so it took bookings and lent turns. Its relays then rested for 24 times each failed round,
   with the tail that was never sent. One relay made no call for 18 s, and then for 19 s.
2. **A missed turn repeated the whole tail before it,** though only the acknowledgement was lost. One hub sent each task twice.
3. **A tail's acknowledgement was asked for just as the child began to pass the data on.** Neither can hear the other for 63 ms, so the two crossed nearly every time.
4. **A round that ended early cancelled other cells' reservations,** since the floor had only one.
5. **A third of the hops of some chains had the wrong sides.** A reading then took four datagrams a hop in place of two: a call, a bare frame, a frame with the custody
   signal, and its answer. The second pair collided with the reading's next hop.
6. **The receipts that are held for 15 s, and the queries after 20 s, then joined in.** So an order that is a little slow becomes very slow.

In `quiet-night`, 9,147 of 65,530 datagrams were bare frames, and 42% of those were lost. Sleepers probed their parked carriers at every waking, since they had slept through the beacons.

## The design

**A turn shows its own loss,** since the parent gives it again. So a custody signal that rides on a reply in a turn needs no answer, just as one on a call needs none.
The turn waits 5 ms for the child's disk. Either way then takes two datagrams.

**Sides change within a meeting.** The keys and lanes were symmetric already. A parent that is further from a post simply sends a frame, which only it could have sealed. That needs no
new message, and loses no pattern or route, which is what sank `experiments/change-sides.patch`. If two frames cross, the node that is changing ignores the other's, and a
node that has just taken over cannot change back until its child is known to have a seat.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| Sides, riders and kept reservations (together) | `firmware`, seeds 1 and 2: last member; late readings | neither by 700 s; 26 and 130 | 442 and 458 s; 5 and 0 |
| | `quiet-night`, airtime | 1,046 s | 933 s |
| A sleeper allows for its own sleep before it probes a carrier (with trials of tails) | `quiet-night`, airtime and median time awake | 933 s, 15.1% | 790 s, 13.4% |
| Kept reservations alone | `order`, seeds 2 and 3, with no bookings by load: last member | 39 s, and not by 90 s | 29 and 42 s |
| The last of a tail's data goes in a call with turns | branches, with no bookings by load: last member | 25.3 s | 19.1 s |
| | the same, after rounds began to end with their last frame | 18.7 s | 16.6 s |
| A tail is no load | the same | 16.6 s | 15.8 s |
| Losses among casts or sleepers weigh little in a link's price | `firmware`: last member | not by 700 s | 420 s |
| | `quiet-night`: median time awake | 19.4% | 13.6% |
| A trail that a neighbour has reported outlasts the gradient | branches: last member | 19.2 s | 15.6 s |
| A sleeper stays awake for its tail | case 10031000055, timings that fail | 6 of 60 | 0 of 80 |
| Nine tries in place of four on a lossy link under a duty cycle | case 7500002410, timings that fail | 9 of 12 | 0 of 12 |
| A crowd shares its credit for reveilles | `light.py` 72302 and 391, mean of five timings' busiest radio | 94% and 97% | 90% and 95% |
| A sleeper on a slow modem that has met nobody assumes a crowd, since collisions hide one | the same | 90% and 95% | 81% and 82% |

The repeat of a whole tail was mended together with trials that did not land, and was not measured alone.

## What failed

These are in `experiments/order-switches.patch`, but for the first and the fourth. With the closing call, the branches' last member was at about 20 s, and each left it between 18.5 and 22 s.

- **No lending, no rests and no strain at all.** `order` was no better than with only the bookings off, and `light.py` 135 and 6035 collapsed outright, on three to five times the airtime.
- **Changing sides for a backlog,** so that the taker grants each burst, as it does on the way up. Those bursts were clean, and the chain was no quicker: the waits are between bursts.
- **Shorter tails,** to move the front of the wave sooner.
- **Readings that wait for a ride while tasks pass.** The order gained 1.5 s at most, and the readings' mean wait rose from 4 to 7 s.
- **Pausing for a child that is passing data on, and wider windows after a burst.** Each gained about 4 s before the closing call, and nothing after it.
- **Leaving slack in a first try,** so that its repeat fits in one datagram. A repeat of 217 bytes often goes as 211 and 6, but that cost nothing measurable on clear links.

A wrong guess was that casting an order once to a cell would help. Its body already crosses each link once, and the rest differs for each member.

## The result

These are whole runs on seeds that were not used above, one run each. Times are in seconds.

| workload | measure | rounds | contention |
| --- | --- | --- | --- |
| `order` 64011 | median, 90% and last member; last receipt | 2.6, 7.1, 12.2; 30.3 | 2.8, 7.0, 12.0; 27.6 |
| `order` 64012 | the same | 2.6, 8.3, **35.9**; 51.0 | 2.5, 7.7, 20.7; 40.9 |
| `firmware` 64011 | median and last member; readings' p99 | 824, 983; 7.9 | 771, 1,007; 6.8 |
| `quiet-night` 64011 | readings' median and p99; median and most time awake | 1.0, 9.5; 9.2%, 28.0% | 0.9, 9.2; 9.2%, 27.7% |

No reading was late in any of them. Rounds used 9 to 29% more airtime.

## What stands in the way

- **Rounds are level with contention, and not better.** In `order` 64012, the last tasks left the hub after 10 s, and took 2 to 5 s a hop from 15 s on, which is when held receipts are let go.
  The branches take 15.6 s against 15.1 s, and the limit is about 6 s. A burst needs a call and a reply to cross first, and a heavy
  branch carries two or three readings a second the other way, from nodes that hear neither. Many of those openings failed in the traces. The way to the limit is fewer bytes: one
  signature for all members [halved the time](orders-on-modems.md) under contention, and needs a new argument for security.
- **Orders on dense ground with faint links are still two to three times as slow.** In `light.py` 6035 and 135 everything arrives, but in 135 only 88% within 300 s. In 6035 the last member takes 415 s, against 160 s. Before prices were steadied,
  135 carried 1,573 adverts, 478 retractions and 671 trails for 505 hops of tasks, where contention carried about 200 trails. Collisions pass for faintness, and routes move under the order.
- **Among sleepers, a faint link is found only once it loses about half of all frames,** since losses there are put down to the rush.
