# The application overtook the history

**Found by** the tester of peaks, a model.

**How it showed.** A post that was restarted during a backlog left 320,000 of 800,000 delivered readings out of its history. One that was backed up during a
backlog lost half of it. `status` showed no fault.

**Cause.** An acknowledgement waited for the history only once that had caught up, and not after any write of over half a second. A backlog never let it
catch up. During a backup, each write waited 5 s to empty SQLite's log, which the backup's reading forbids.

**Fix.** An acknowledgement waits for as long as the history is at work on its readings, from the start on and for a position of an earlier start too. It is let
go after 10 s only if an alert or a task waits behind it. A write of over 10 s is a fault in `status`. Emptying the log waits for no reader.

**Test.** `tests/post/test_slow_history.py`, and the two scripts `peaks/*-during-unloading-leaves-holes-in-the-history.py`, which are too heavy for CI.

**Cost.** An application gets readings no faster than the history writes them, and gets none while the history's disk hangs. SQLite's log grows while a backup runs.

**Left.** A history that fails, as on a full disk, is not waited for. Nor is one that hangs, [while an alert or task is unacknowledged](hung-history-holds-up-alerts.md). Both show a fault, and lose
readings only if the node cannot keep them for its watchers.
