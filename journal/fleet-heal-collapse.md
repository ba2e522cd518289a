# The whole fleet's heal can collapse on real processes

This is open. `scenarios/fleet-heal.toml` runs as 4,162 processes on four machines of eight cores, with the emulator on a fifth. In `sim` it
drains in 24 s on every build below.

| build | machines A: datagrams; drain | machines B, whose emulator has four cores |
| --- | --- | --- |
| 3532528 | 4.3 million; 26 s | 3.1 million; 25 s |
| 1da2c68 | | 42 million; **never**, with an emulator of eight cores |
| 5905029 | 39 million; **never**. Also never with the emulator of B | |
| the same, abandoning no stalled link | 40 million; **never** | 6.8 million; 35 s |
| 5dbc41a, which backs off after a false alarm | 40 million; **never** | 8.6 million; 44 s |
| the same, without the change to refreshes in 64d8035 | 41 million; **137 s** | |

In a collapse the nodes use 18 cores where 3 are usual, the mean datagram is about 100 bytes, and two thirds of the readings are still waiting 150 s after the
heal. Nothing is lost or repeated. Heal storms of 1,000 processes show no sign of it.

## A wrong guess

I blamed [abandoning stalled links](stalls-and-trails.md), since congestion looks like a stall and each parting changes routes. `sim` seemed to agree, with a
quarter of all datagrams lost:

| | MB | drain, s |
| --- | --- | --- |
| 3532528 | 837 | 30 |
| 5905029 | 1,608 | 46 |
| never abandon | 900 | 32 |
| **none for 10 minutes after a false alarm**, which is kept | 882 | 39 |
| and only by a carrier that has just met someone new | 972 | 35, and a flight along sensors fails its test |

That was a real fault, but not this one. My first comparison on real processes changed the build and the machines together, and only crossing them showed that.

## What to try

The cause lies between 3532528 and 1da2c68. Every run of a later build with an emulator of eight cores collapsed, so bisect with one of those.
The changes to routes and the link are 5400388, 695bb6d, 8602636, 2a75c8b, e0e4f63, ce5aaa1 and the rest of 64d8035, and depots are 3c74f23. `sim` missing this
is a second fault: something in real timing is not in its model.

One lead comes from reading alone, and is untested. Since 8602636, planning leaves a trail toward every neighbour that a flow might use, where before only
sending did. While routes churn, 4,000 flows are planned again and again, which could be the small datagrams.
