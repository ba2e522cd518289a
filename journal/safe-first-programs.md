# A safe sensor and device in a few lines

**The problem.** A safe application took about fourteen concepts. The two examples were safe only because they had 73
and 123 lines of positions, records and retries, and the sensor still lost a waiting alert when it was killed.

| option | result |
| --- | --- |
| Print `Node(patience_s=inf).send` and a `follow_inbox` loop. | Not safe. A refused reading blocks the next alert, unread reports fill the store, and a kill runs the last task again. |
| Print the examples. | Safe for the device, but the reader meets every concept that the page is to spare them. |
| Move the runner into the client as `run_tasks`, and add `Outbox`, a queue in SQLite that stores each booking before its first try. | Chosen. The programs have 17 and 12 lines, and the examples now use the same helpers. |

**What it costs.** An outbox commits three times for each reading, on the application's disk. A reading's age counts
from when the node accepts it, so the printed program puts the time in the reading.

**What each part gains.** `clients/python/tests/test_first_programs.py` runs the page's programs. Without the stored
booking, the sensor's first reading arrived two or three times, on the same disk, an empty one and an old one. Without
the record, the device's tasks stopped at the empty disk.

**What failed.**

- The first outbox gave up its round at the first unanswered try, so an alert for one post could hold up the others.
- SQLite's exclusive mode kept a second copy of a program out, but also any tool that opens the file. A lock file
  replaced it.

**Found on the way.** The old runner used SQLite's default `synchronous = FULL`, which does not sync the removal of the
rollback journal. A power cut just after a task was noted could undo the note. It now uses `EXTRA`. No test cuts the
power there.

**Tests changed.** In `test_examples.py`, two tests call `embermesh.device` where they called the same functions in the
example, and one no longer stubs out `log_reports`, which is gone. No assertion changed.

## What a second reader broke

Two outboxes and a device shared one node, with two posts. For 70 s, about once a second, a program or a node was
killed or paused, or the node's disk was emptied, restored or replaced. In eight runs of about 2,100 messages and 480
tasks each, nothing was doubled or out of order. Seven messages were lost, each saved at most 0.13 s before its node's
disk went, which the page allows.

**Tasks stopped for good in two runs, although the record was whole.** A node that has dealt with a lost disk's position
still compared that position's index with its own log. So when the position came a second time, an old disk with a longer
log answered `follows_on: false`, and the record gave up all that it covered. `run_tasks` presents each position twice,
and so does any client after a lost reply. A read that repeats the last position is now told the same. That is kept only
in memory, so a restart between the two reads still causes the doubt. Believing the lost position always was rejected:
another reader may have acknowledged more since, and a task could then run twice.

They stopped in a third run, whose disk went before the program had begun its record. No design can tell there.
In two other runs, tasks stood still for about 50 s after the last fault, and then went on. The cause was not traced.
After the fix, every task was served in six runs of six, the last 11 to 31 s after the faults. Those runs let the device
begin its record before the first fault.

`test_helpers_in_trouble.py` has the rest:

| found | mended by |
| --- | --- |
| A program that sent one reading and ended could hand nothing over, at every run. | It waits up to 5 s as it exits. |
| A full application disk ended the sensor, so no alert went although the node was well. | The node is offered the message directly. |
| Readings that were refused as `no_joint_key` waited for a restart. | They are retried. |
| An exception in `on_report` ended the reading of reports, and alerts asked for no report. | It is logged, and they ask. |
| A function that returned `False`, or was `async` and never ran, was reported as a success. | Both are failures. |
| A file that did not fit left its draft, and so a full disk. | The draft is removed. The file still holds up later tasks. |
| A message's age leaves out its wait in the outbox. | The node is [told the wait](last-known-losses.md#what-a-second-reader-broke). |
