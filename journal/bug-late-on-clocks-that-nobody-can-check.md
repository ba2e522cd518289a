# A message can come late on clocks that nobody can check

**Still open.** Each case has a twin with the same disks and clocks, in which the message is alive and withholding would lose it.

**Found by** the fault search, and by the developers.

| case | its twin |
| --- | --- |
| A node that has met nobody is off for over 15 minutes. It may then meet one with the same right clock. | Its clock was that far behind, and was set while it rebooted, as on a board that first boots with no GPS. Believing such gaps [was built](only-running-time-deletes.md), and withheld those readings until they expired. |
| A lone node's clock is behind by its time off. | It restarted at once. It holds back tasks until it meets a neighbour, but not readings. |
| A lone node's clock is ahead, and it says `overdue` early. | It was off for that long, and owes `overdue` with no path. |
| Two clocks step 30 s back alike, and then an older disk is restored (`experiments/open-cases/two-clocks-step-back.jsonl`). | Both had been 30 s ahead, and were put right. |

One case that had been put with these had no twin, and [is mended](bug-late-after-a-restore-and-brief-starts.md).
