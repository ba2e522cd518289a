# Devices that are far away, or off the sender's tracks

## A lookup ended after 300 hops (K60)

A lookup has 25 s of life, and each hop takes 50 to 80 ms of it. The life is there to shed lookups under congestion, and to end one whose name has been forgotten. That it also limits distance was an accident.

**Planned, and not built: repeat with twice the reach.** The life is a `u16` of milliseconds, so it could double once. Nodes read a lookup's age from its life, to keep moving hubs from carrying it between islands, and a longer life would
make every lookup for a burnt device young for longer. It would also find a far device only after a minute for each doubling.

**Chosen.** In the last 5 s, a hop that takes under 500 ms costs 1 ms. The life still falls at every hop, so a lookup still ends, after some 5,300 hops. Nothing changes on the wire, and a node of 0.4.0 just charges its usual price.

That alone finds a device 400 hops off, but not 2,000. The answer takes so long that the way back, kept for 45 s, has lapsed before the next beat renews it. It is now kept for 70 s, except in a full table, which
must empty before the next beat so that other lookups get a turn. With both, 2,000 hops are crossed with and without a tree.

**Left.** A lookup still takes up to 80 ms a hop, so the first task over such a path is later than the 30 s.

## A sender with no track (K61)

Tracks lead from the posts that a device reports to. No test had a sender anywhere else. Three new ones in `stranding::crossings` did not deliver in two hours: a sensor with a post in reach, a sensor with only news of one, and a second post 40 hops from the first.

**Chosen.** What is 20 minutes old, for a device to which its holder has no track, is copied toward the nearest post other than its source, to posts in earshot, and back along news that came without a carrier. All three pass.

**Not built: toward every post in reach.** A copy does not say where it is going, so each holder on each path would branch again, and the copies would cover the land between the posts. [A flood](bugs/stranded-across-a-large-island.md) cost 270 kB for each task to a burnt device.
With one target, a file for a burnt device in a grid of 100 sensors and four posts is on at most 11 nodes after an hour, and a test holds it to that.

**Left.** If the nearest post has no track, and the one that has is reached only through sensors, the message still waits. Carrying the target in the offer would mend that.

## Cost elsewhere

The reference `real-day`, before and after both changes and the [small store's reserve](reserve-of-a-small-store.md). Waits are the p99 over the floor. They move both ways, which looks like the usual effect of any change of timing.

| seed | on air, MB | tasks, s | readings, s |
| --- | --- | --- | --- |
| 1 | 794.9 to 794.8 | 11.1 to 10.8 | 491 to 617 |
| 2 | 646.9 to 646.7 | 4.4 to 5.4 | 267 to 232 |
| 3 | 843.4 to 835.0 | 14.3 to 18.1 | 458 to 454 |
| 4 | 832.2 to 833.9 | 75.7 to 73.6 | 631 to 630 |
| 5 | 706.4 to 705.8 | 25.6 to 25.1 | 183 to 161 |
