# After a restore, the console hid live tasks

**Found by:** two testers of the console, both models.

**How it showed:** A task from after the backup came back from a neighbour. The page said "0 tasks on their way", with no word of the restore, so the operator sent it
again and it ran twice. Such a task also blocked later ones, and had no row from which to cancel it.

**Cause:** The post learnt of a task only by watching its acceptance or its report.

**Fix:** `catch_up.rs` asks the node every 2 s for the open tasks of its earlier starts, and takes the blockers from its status. Each gets a row, with its words if
the node holds it, and Cancel. For a day after a folder was restored or lost, the page says so.

**Test:** `tests/post/test_backups.py`, in a browser.

**Cost:** One more question to the node every 2 s. A lost order comes back only as its members' rows.
