# A message in doubt gets no final report, and `expired` can come late

**Found by** the audit.

**The doubt** cannot be mended. With the disk and the record both gone, a message that was delivered and one that was not leave the same traces, so neither final report is true of both.
Where a trace is left, it is now used: [a lost disk's receipt](carried-receipt-never-clears-a-doubt.md), and [a ledger of a month ago](delivered-twice-on-a-clock-that-is-behind.md).

**The late `expired`** follows time off that nothing proves. An issuer now [asks its former neighbours](rebooted-issuer-meets-new-neighbour.md). If none stayed up, [the blackout's proof](known-tasks-wait-after-blackout.md) holds.
A source of readings does not ask, since after a blackout thousands would ask in vain. Its `overdue` is on time.
