# A leaf's books in parts

**Problem.** A leaf kept all its books in one note of at most 1,500 bytes, with one copy. Its first tester, a model, filled that note in three ways: with mixed lifetimes, with twelve
posts, and with keys. Each table then forgot, jammed or aborted. One decayed note ran a task twice.

| question | options | choice |
| --- | --- | --- |
| Room for twelve posts | A longer note does not fit a page twice, and every change would write 6 kB. | A note for each flow and each issuer, in fixed slots, so that nothing needs deleting. A task's begin and end each change one note. |
| A decayed note | A seal after the note would show the decay, but leave only doubt about all tasks, and lose flows. Correcting one bit by the checksum misses larger damage. | Two copies, side by side. |
| A decayed last message | It looks like a torn write. To save the flow's note at each message would take 96 bytes. | A mark of 16 bytes, which stops counting once a later message follows. |
| Expired readings among live ones | A flow for each lifetime fails with arbitrary ones. A bitmap has no bound. To keep the bodies would fill the flash and delay `Overdue`. | The books have only what is open, and the time of the last sweep. The flash itself says what is alive. |
| Receipts for every second reading | To send only the lowest 40 would make a drone carry 40 a visit. | Send all, take a receipt as far as it fits, and ask again once the gaps are closed. |
| Keys | Any ring can wrap. To doubt all keyed tasks once it has would stop an MQTT post for a month. | Batches in flash, which are searched when a task's turn comes. |
| The RAM | Issuers' books take about ten times their encoding. | They stay encoded, and are decoded for each use. |

The rules that a leaf had copied from the node are now in `wire::rules`: the order of starts, the horizon and four times. The rest of a node's order
of tasks is bound up with its inbox, its records and its files, and a leaf still has its own, as it has for repeats and for the rate of alerts.

Only the chosen options were built.

**Migration.** The note of 0.7.0 is read into slots in a fixed order, and parts that have been written override it. It is replaced last, so the power may be cut anywhere.

## Figures

| | 0.7.0 | now |
| --- | --- | --- |
| the program on a Cortex-M4 | 344 kB | 368 kB |
| heap under QEMU, for 540 readings and alerts from 45 starts | over 40 KiB | 35 kB |
| failures in 2,000 seeds from 20,000,500,000 | 3 | the same 3 |

## What went wrong on the way

- A post never answered a query about a page of its ledger other than the one that was out, which [stalled the reports](bugs/query-beyond-a-notices-page-gets-no-answer.md).
- I ended the flows to a revoked post at once. Four of 600 seeds had a rotation's revocation arrive before its announcement.
- With lanes of 2,560 bytes, and alerts counted without their signatures, the firmware still panicked.
