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
