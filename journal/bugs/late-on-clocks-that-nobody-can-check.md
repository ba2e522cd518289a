# A message can come late on clocks that nobody can check

**Still open.** Each case has a twin with the same disks and clocks, in which the message is alive and withholding would lose it.

**Found by** the fault search, and by the developers.

| case | its twin |
| --- | --- |
| A lone node's clock is behind by its time off. | It restarted at once. It holds back tasks until it meets a neighbour, but not readings. |
| A lone node's clock is ahead, and it says `overdue` early. | It was off for that long, and owes `overdue` with no path. |
| Two clocks step 30 s back alike, and then an older disk is restored (case 72334625, [since mended](../clocks-with-no-battery.md) by keeping the later date). | Both had been 30 s ahead, and were put right. |

Two cases that had been put with these had no twin, and are mended: [a restore with brief starts](late-after-a-restore-and-brief-starts.md), and [a long time off before the first meeting](late-before-a-first-meeting.md).
