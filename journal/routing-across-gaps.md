# Routing across gaps

The rule for readings, and the `ember-wide` described here, have since been replaced: see [routing-downhill.md](routing-downhill.md).

All runs are `sim`. "Ratio" is mean wait over mean floor, and p99 is seconds over the floor. The seeds here are the
ones that were tuned on; `docs/figures.md` has new ones.

## The first design

Islands pass custody to their nearest carrier, carriers in direct contact copy by history, and shares halve at each
copy.

| fire-day, seed 1 | ratio | p99 | missed | on air |
| --- | --- | --- | --- | --- |
| readings | 1.20 | 865 | 0 | 600 MB |
| tasks | 1.55 | 1,574 | 25 of 667 | |

More copies did not help. Raising the readings' depth from 5-8 to 8-12, and giving one to every carrier at once, moved
the ratio from 1.195 to 1.182. So the bound was not what held them back.

## What the floor uses

A model with endless bandwidth flooded each message under different rules:

| fleet-day, seed 1 | tasks: ratio, p99 | readings: ratio, p99 |
| --- | --- | --- |
| hubs in direct contact only | 1.68, 2,357 | 1.41, 1,740 |
| and the source's whole island gives to every carrier | | 1.19, 949 |
| and hubs swap through sensors | 1.07, 534 | 1.05, 356 |
| and islands of 8 or more keep copies too | 1.03, 337 | |

We had expected copies left on sensors to matter most. What matters is that a hub's component has about 80 nodes, and
usually several other hubs that it cannot hear.

## Tasks through sensors

| fire-day, seeds 1 and 2 | ratio | p99 | on air, MB |
| --- | --- | --- | --- |
| no bridging | 1.54, 1.48 | 1,568, 1,739 | 517, 546 |
| sensors store and offer what a far hub's Bloom filter lacks | 1.17, 1.15 | 929, 813 | 735, 827 |
| parcels that sensors only pass on, depth 12 | 1.21, 1.19 | 1,338, 1,259 | 589, 640 |
| the same, depth 8 | 1.31, 1.46 | 1,456, 2,490 | 592, 638 |
| the same, depth 16 | 1.15, 1.09 | 929, 492 | 579, 647 |

Storing on sensors cost 200 MB more than it should have. We think that stale wishes from different hubs made loops,
but replaced the design without proving it.

Depth 16 looked enough, and on fleet-day it was not: ratio 1.60, p99 2,978, 231 missed. The late tasks were those with
a long floor to a rarely tasked device, which is to say from a far post. Halving spends a share in every direction,
and none is left after 20 km. Giving every hub one copy, with no halving, gave ratio 1.14, p99 877 and 39 missed, for
about a tenth more bytes. Notices chase those copies the same way, which also carries receipts home.

On fire-day seed 1 the task p99 stays at 929 whatever we do. The model with every hub swapping gives 928 too.

## Readings through sensors: the loser

A wish also carries watermarks of the readings that its hub has, and gets late ones back.

| readings | default: ratio, p99, on air | bridged |
| --- | --- | --- |
| fire-day 1 | 1.18, 802, 562 MB | 1.19, 1,086, 758 MB |
| fire-day 3 | 1.25, 742, 645 MB | 1.20, 724, 808 MB |
| fleet-day 1 | 1.27, 1,209, 16.8 GB | 1.21, 942, 19.0 GB |
| fleet-day 1, depth 24 | | 1.22, 941, 23.9 GB, and 4 readings broke the 30 s promise |
| fleet-day 1, toward every known post, with bulletins | | 1.25, 987, 21.8 GB |

That is far from the model's 1.05. We guessed that stale copies were the waste, and added a signed bulletin from each
post of what it has delivered. It took parcels on fire-day from 318 to 235 MB and left the waits alone, so we removed it again.
The worse p99
on seed 1 suggests that short contacts near a post are the limit, and that more copies aboard crowd out the one that
matters; we did not confirm it. Bridging wins on the whole fleet, but it loses on one seed of fire-day, and a variant
of it broke a promise for a reason that we did not trace. So it is not the default, and is kept as `ember-wide`.
 The next thing to try is sending the least-copied
readings first when a route appears.

## Searches

Searches for devices were 1.1 million of the 3.0 million records on fire-day. A hub already knows the small islands
that it touches, so a search now enters one only if it leads to another hub, and through one sensor. With a period of
40 s in place of 24, that left 0.43 million.

The slow period then showed in the heal storm, on one seed: a search just before the links came up left tasks waiting
for the next, and their p99 was 5.1 s. A new task now restarts the search, and a custodian's tasks skip the offer:
1.6 s.

At first the holders of spare copies did not search, to save bytes, and our checker found about one task a day that
stayed on a carrier with a path for over 90 s. They now search every 80 s, which costs 5% more bytes on fire-day.

## Where the bytes go

Fire-day seed 1, before tasks went to every hub, in MB of 586: files on live routes 99, readings on live routes 111,
reading copies between carriers 37, readings within islands and onto carriers 38, mirrors 45, searches 31, notices 14,
and about 155 for frames, acknowledgements and beacons. The target of 3 bytes for each payload byte and hop would be
390 MB. Delivered copies crossed about 6 links where the final mesh has paths of 4, so half of that goes on the
useful copy alone.
