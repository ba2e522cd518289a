# Why copy pressure takes more air than in 0.3.0

One run of `scenarios/copy-pressure.toml` delivered 22,292 of its 24,000 readings after [the stranding fixes](stranding.md), where the build before them delivered 23,991.
That step is chance. But 0.4.0 does take about 7% more air here than 0.3.0, and the likely cause is [the adoption of orphans](bugs/orphan-gets-no-second-disk.md). Nothing was changed.

Each cell has the MB on air, and the second at which the last reading arrived. The run ends at 720 s; where some were still under way, the number delivered is in brackets.

| seed | 0.3.0 | 260ee27, before the stranding fixes | b020750, after them | b020750 with no `adopt_orphans` |
| --- | --- | --- | --- | --- |
| 1 | 279, 692 | 321, (21,715) | 319, (22,292) | 317, (22,864) |
| 2 | 297, 676 | 344, 710 | 316, 692 | 306, 690 |
| 3 | 277, 673 | 323, 710 | 283, 673 | 256, 641 |
| 4 | 264, 645 | 321, 680 | 330, 687 | 295, 665 |
| 5 | 317, 719 | 301, 684 | 307, 711 | 293, 693 |
| 6 | 313, 719 | 321, (22,299) | 313, 716 | 281, 684 |
| mean MB | 291 | 322 | 311 | 291 |
| mirrors of readings, MB | 5.1 to 5.4 | 8.3 to 8.7 | 8.3 to 8.7 | 4.9 to 5.5 |
| mean readings late on a connected path | 13,401 | 14,616 | 14,509 | 13,089 |

**The count at the end is a poor measure.** The backlog drains at about 80 readings a second and is gone only just before the end: 0.3.0 has one second to spare on two seeds.
So 1,700 readings are about 20 s, and seeds differ by 70 s. With `duration_s = 900`, seed 1 plays differently on b020750: 20,023 have arrived at 720 s, and all at 768 s.
Every run broke the 30 s, and no other promise.

**The stranding fixes are ruled out.** The build just before them leaves readings under way on two seeds, and takes no less air on average.

**Adoption costs about 20 MB.** Without it the air fell on all six seeds, by 2 to 35 MB, and its mean and the mirrors' bytes are 0.3.0's again. Only 3 MB of that are the mirrors themselves.
Our guess at the rest, which we did not trace: drones part from their sources all the time, so they adopt readings whose sources are well, and each new keeper offers and queries when the post is back.
Six seeds are few for so wide a spread, and 0.3.0 took more air than b020750 on two of them.

**Why it stays.** A custodian cannot tell a source that has flown off from one that has burnt. To adopt later, or to count spare copies as second disks, would leave a message on one disk for longer.
We tried neither.
