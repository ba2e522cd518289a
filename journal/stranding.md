# Nothing waits for ever

`crates/lab/tests/promises/stranding/random.rs` lays out seeded meshes in which the far side never has a path to the post. It sends each class both ways, repeats the contacts
for up to four hours, and demands every delivery and every receipt.

| shape | failed before, of 60 | failed after, of 500 |
| --- | --- | --- |
| islands with one drone, some with a parked truck | most | 0 |
| one to three carriers that hand over to each other | most | 0 |
| chains of sensors, of trucks and of islands, jammed by turns | most | 0 |

Before, the five shapes failed on 41 to 58 seeds each. The test plays 100.

## Cost

In `sim`, one seed each. "After" has the other fixes of 0.4.0 that were in by then too. Waits are the median and the 99th percentile, in seconds.

| scenario | | tasks | readings | files | MB on air |
| --- | --- | --- | --- | --- | --- |
| patrols | 0.3.0 | 167, 904 | 138, 1,115 | | 118.3 |
| | after | 166, 904 | 142, 1,114 | | 120.6 |
| misleading-shift-change, with 40 files added | 0.3.0 | 215, 534 | 236, 533 | 303, 2,827 | 153.1 |
| | after | 214, 476 | 236, 534 | 271, 1,866 | 162.0 |
| heal-storm | 0.3.0 | 4.4, 24 | 100, 145 | | 412.8 |
| | after | 5.1, 23 | 104, 150 | | 416.0 |
| flapping | 0.3.0 | 0.8, 3.5 | | 188, 278 | 52.0 |
| | after | 0.8, 3.5 | | 188, 266 | 52.0 |

`copy-pressure` breaks the 30 s in all three builds below, on seed 1. [More seeds](copy-pressure-spread.md) show that these fixes are not why fewer readings arrive.

| build | readings delivered by the end, of 24,000 | late | MB on air |
| --- | --- | --- | --- |
| 0.3.0 | 24,000 | 14,154 | 279 |
| 5581694, just before these fixes | 23,991 | 14,893 | 320 |
| after | 22,292 | 14,938 | 319 |

The dearest case was not measured: a file for a device that cannot be found is copied to every carrier once it is 20 minutes old. Those copies are spares, and may be evicted.

The airtime snapshot of the crowd was renewed. Its offers of readings had gone from 391 ms to 433 before these fixes, and to 528 with them, of 98 s in all. One seed takes from 20 to
134 ms, and most of the rise is one seed that went from 44 to 101. The whole run takes less air than it did.

## Still open

See [the layouts with carriers](bugs/stranded-beside-carriers.md), which were mended later, and [the limits](../docs/internals/routing.md#limits).
