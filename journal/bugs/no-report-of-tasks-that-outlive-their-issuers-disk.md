# Tasks that outlived their issuer's disk got no report

**Found by** the outside audit, a model.

**How it showed.** A truck took two tasks from a post, which then lost its disk. One ran and one was skipped. The truck
brought the device's notice back, and the post reported neither.

**Cause.** A source reported only the messages that it stored or awaited. It could not report the others from the notice,
which lists pieces: the second piece of a task of 5 kB would have been reported as a task that nobody sent.

| option | verdict |
| --- | --- |
| Report each piece that the notice lists. | It invents ids. |
| Put the ids into every notice. | It needs no round trip, but every receipt of every task pays for a rare fault. |
| Keep only the pieces that begin no task, which is nearly always none. | A ledger of 0.6.0 would then claim that each of its pieces is a task. |
| Ask only once the issuer knows of a loss. | A restore to just before the tasks looks like a restart. |
| **The device keeps the ids, and an issuer asks when a notice has pieces that it has neither open nor reported.** | Chosen. Nothing is sent unless something was lost. |

An issuer keeps the final reports of only 16 starts for each device. So one that knows of no loss does not ask about a
start that it may have forgotten, or an old notice would repeat a report. The device's answer waits until its application
has read a `skipped` entry, as its answer to a cancellation does.

**Test.** `crates/node/src/tests/lost_tasks.rs`, and `groups/tasks-that-outlive-their-issuers-disk-get-no-report.py`.

**Cost and limits.** A task's ledger is about four bytes longer, and two more for each task of several pieces above its
floor. The report takes one more round trip, which by carrier is one more visit. A final report that the application had
from the lost disk can come again. There is no report if no notice comes back, if the device ran the task under 0.6.0, if
it has packed that ledger, or for more than the last 128 tasks of several pieces.
