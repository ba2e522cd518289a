# Copies on narrow radios, and under a mast

## Under a mast

Any newcomer made a post believe that it moved, so it stocked each of 100 lone sensors with 256 stranded tasks, ahead of their readings. Of 2,200 readings, 597 were late.
Forbidding that to posts was not enough: with a parked truck as the mast, 946 were late. So a carrier now pays for a depot's stock from its budget for talk, when it lists it.
None is late in either case. The air fell from 10.0 to 2.3 MB under the post, and from 11.6 to 4.3 MB under the truck.

The flood of a small island with no carrier is not rationed. With 30 sensors and 2,000 tasks it takes 17 MB, and makes no reading late.

## Where frugal-day's air goes

**The targets of 400 s and 100 s are missed by far, and these changes hardly move the p99.** On the unused seeds 20001 and 20002, with real bodies, it is 1,415 and 1,368 s over the
floor for readings, and 1,598 and 1,070 s for tasks. On connected paths 22 and 4 tasks are late, and on the first seed 41 receipts.

Before the changes, seed 1 with 30-byte readings took 97 MB: 49 for frames, beacons and repeats, 12 for runs of readings, 6 for their offers, answers and queries, 6 for notices, 4 for routing,
and 3 for summaries and manifests.

The first guess was that the channel is full. It is not: an island's is busy for under a tenth of the time, and a carrier's for 12 to 35%. But a drone hears sensors that cannot hear each other, and
about half of the frames that they begin for it are repeats. In the passes traced, a chain of sensors moved a few hundred bytes a second, and a parcel took seconds for each hop.

Each of 70 slow messages was compared with its quickest journey. Most had needed to cross an island from one carrier to another, within a minute or so. The floor is that sensitive. This table has the
p99 over the floor with endless bandwidth and foresight, if each contact of a carrier with a sensor only begins later (seeds 1 and 3):

| later by | readings | tasks |
| --- | --- | --- |
| 4 s | 32; 12 | 24; 5 |
| 15 s | 104; 119 | 279; 94 |
| 30 s | 856; 582 | 582; 582 |

So the targets need every exchange to be over within about 15 s.

## What was tried

These are half an hour of traffic on seeds 1 and 2, which were tuned on. The p99s move in steps of one missed carrier, and chance alone moves them by 200 s.

| | readings' p99 | tasks' p99 | MB |
| --- | --- | --- | --- |
| before | 1,412; 1,404 | 1,001; 814 | 43; 41 |
| **first copies first, with no offer; further ones rest** | 1,388; 1,404 | 1,004; 611 | 40; 38 |
| and a new carrier's advert never waits | 1,238; 1,404 | 1,000; 815 | 41; 40 |
| **and one manifest for the far carriers** | 1,189; 1,404 | 1,131; 816 | 43; 41 |
| and copies from hub to hub at a tenth of the price | 1,188; 1,404 | 997; 1,179 | 44; 43 |
| instead, all copies at a twentieth of the price | 1,412; 1,616 | 1,131; 1,015 | 52; 55 |
| instead, no queries, chasing notices or sensors' spare lookups | 1,292; 1,404 | 1,001; 778 | 40; 39 |
| the bold rows, **and a manifest waits as long as its way needs**, on a later base | 1,344; 1,404 | 995; 815 | 43; 41 |
| and depots on narrow links | 1,344; 1,404 | 1,006; 817 | 53; 52 |
| before, at 1 Mbit/s with collisions (seed 2) | 706 | 540 | 70 |
| the same without collisions | 679 | 144 | 57 |

The bold rows were kept. They stop a backlog from crossing its island again for each carrier, where new readings gained one hop a pass. On seed 2's two worst large islands, the
99th percentile of the time from a carrier's coming to a reading's being aboard was 524 and 187 s with them. It was 1,055 and 1,229 s in the trial with cheap copies, which was the only other one traced.

More copies made things worse every time. What is left to try is a quicker way across a chain of modems, and a carrier that polls the sensors beneath it.
