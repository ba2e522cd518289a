# Testers' leads about order, doubt and reports

Testers left these untried. "By reading" means that the code was read again, and nothing was run.

| lead | how it ended |
| --- | --- |
| A booking from a key is dated now. | [Fixed](bugs/booking-from-a-key-is-dated-now.md). It delivered twice. |
| An application that reads once in each start lets no missing task be passed. | [Fixed](bugs/one-read-a-start-passes-no-task.md) for tasks from after the loss. An older one still needs a second read, since only that shows that no record will come. |
| `trace` says `overdue` after `expired`. | [Fixed](bugs/trace-says-overdue-after-expired.md). It still says so of a cancelled message that has had no answer. |
| An issuer that learns a blocker's outcome later does not say so. | [Fixed](bugs/carried-receipt-never-clears-a-doubt.md). |
| A late carrier makes a source repeat a final report. | [Fixed](bugs/returned-copy-is-reported-again.md). After a restart a report may repeat, as the manual says. |
| A task that had run is served as `skipped`. | [Fixed](bugs/task-that-ran-comes-as-skipped.md). |
| A result for any id; the capped slack; withdrawing only one flow; a question that stops at a task in hand, and 32 such that stop all others; a lapsed booking after a restart; passing tasks before the record comes; a displaced upload that is told not to retry; a doubt that is asked about for only a minute. | Already mended, by reading. |
| A retry of a delivered reading gets `"repeat": false` after a restart. | Not a bug, by reading: with no receipt asked for there was no report to remember. It is delivered once. |
| A retry to `best_post` is refused once that post is revoked. | Not a bug, by reading: the refusal loses nothing, and the id is of no more use. |
| A reading is withheld with no `overdue` while clocks differ. | Not a bug: [`overdue` goes by the shorter time](only-running-time-deletes.md). |
| `overdue` waits while the disk is full. | Not a bug: a report is made only once it is durable. |
| `in_doubt`, `overdue`, `in_doubt`. | Not a bug: the second answers the question, and each is true. |
| A restored disk passes for current after 22 starts with no report. | [Fixed](bugs/restored-disk-passes-after-22-starts.md). |
| A retry is skipped after two lost disks, or more than eight starts. | Already mended, by reading: it now waits, and is named. |
| An alert's key `K` is the key `K/1` of a message to post 1. | Open, by reading. The second of them is refused as `key_in_use` unless it is the same alert. |
| Ledgers with a task that was served and passed as late are never packed. | Open, by reading. It takes some 256 starts of one issuer with such a task each, within a month. The new start is refused, and nothing is lost. |
| An old disk that nobody has noticed calls its own earlier starts later than one that it lost. | Open, by reading. The application must have read no report in the lost start, and the task must not name the start that last ran. |
| A cancellation waits up to 10 s after a lone reboot; results fill a device; one unused booking pins a floor. | Not tried. Each is a delay. |
| The post showed `expired` for `in_doubt`, `overdue`. | Not traced. |
| A relay that restarts after a served alert was cancelled still owes it. | [Open, with a test](bugs/mirror-keeps-a-cancelled-alert.md). |

## Seeds

- 150034430 and 150071972 are [the crash at hand-over](bugs/known-crash-at-hand-over.md), so their `in_doubt` is true: the simulator saw the device die in the commit of a page that had these readings. The checker also
  demands a `skipped` entry, and the application got none. By reading, the entries were withdrawn as stale, and a restart forgets which were.
- 150016866 shrinks to [a restart on a clock that nobody has checked](bugs/doubt-on-a-clock-that-nobody-has-checked.md): a source that has met nobody reopens its store as its clock steps 40 days back.
- 150041679 has [a twin in which the task is stale](bugs/clock-set-while-off-ages-a-first-start.md).
