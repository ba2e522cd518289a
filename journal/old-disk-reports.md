# What a source says from an old disk

## The problem

A source that returned on an old disk found messages that its former self had reported. It raised `overdue` and asked. The
destination had forgotten most outcomes below the source's own floor, and the source called that `in_doubt`. The
[audit](audit.md#in-doubt-after-a-final-report) showed it in half of its runs, with no disk lost at the destination.

## Options

| option | verdict |
| --- | --- |
| Keep more runs below the floor | Four were tried, and failed at the fifth. A disk can be of any age, so no bound is enough. |
| Say nothing below the floor | True, but `overdue` would follow `delivered`, and be the last word. |
| A fifth outcome, "already reported" | Every application would have to learn it, and `overdue` would still take a final report back. |
| Raise no `overdue` until the application has presented a position | A source whose reports nobody reads would never free its expired pieces. |
| **Say nothing below the floor, and withhold `overdue` once the position shows that reports are lost** | chosen |
| Also raise the floor only past reports that have been read | No unread report would be lost. But an application that reads none would grow its destination's ledger without end. Not done. |

An application that has read a report since the copy was made presents a position that the disk cannot have handed out. The
node then notes the epochs that are on the disk, and leaves their `overdue` reports out when it serves the log. That covers
those written before the application came back, and those that were on the disk unread. The note is bounded by what the disk
holds. If the application has read nothing since, it has no final report that could be taken back.

The price is that a message which really is open gets no `overdue`. The node cannot tell it from one that was reported, so its
outcome waits for a path.

## After a plain crash

The audit once saw `in_doubt` 57 s after `delivered`, from a source that had only crashed. That record is gone, so the cause is
inferred. This sequence gives the same reports in the simulator: a mirror misses the receipt, the source restarts and so
forgets the notice, the mirror hands the copy back, and the destination has meanwhile lost its disk. A copy that has come back
already raised no `overdue`, and now raises no `in_doubt`.

The reverse was wrong too. That a message had been reported `in_doubt` was kept only in memory, so after a restart a source that
had asked for no receipt never heard the end. It is now one note for each flow.

## A start between the copy and the first read

An old disk accepted an alert and crashed before any report was read. The next start then found the disk to be old, and withheld that alert's `overdue` too (seed 70069603).
A disk now notes the first start since it last served reports. If the application's position is from the start that served them, all from then on is newer than the loss.
Noting each start's first read was tried first. It cost every node 50 bytes for good, and a restored disk's steady time could begin below it.

## A copy of a new disk

A wiped source was copied before its first read, wiped again, and restored from the copy (70263041). That disk had served nobody and the position was a stranger's, just as after a crash before the first read,
where `overdue` is owed. The histories differ only in what the application has read, so the position must say. An empty disk now sets three random bits in the revision of its reports, which was unused, and
adds those of any position that it is shown. After five lost disks one position in a hundred matches falsely, and that only withholds `overdue`. Naming the last start alone fails at the second wipe.

## A retry after the receipt

An application lost the reply to a send, read the receipt, and retried after another crash. The node had dropped the report, took the retry for open, and raised `overdue` (70063465).
Reports now stay for a minute of running after they are read, as they do for watchers. An application retries as soon as its node answers, so that is enough. Keeping 64 KiB of them for good was tried first, and cost a sensor 20 kB.
