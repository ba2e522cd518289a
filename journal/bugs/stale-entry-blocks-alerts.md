# One stale reading blocked a whole inbox

**Found by** the tester of task order, a model.

**Showed as** a new alert that was never served, after a power cut that left two clocks 10 s apart.

**Cause.** A page ended at an entry that might be stale, and no entry was withdrawn while the time was a guess. On a device, any unread task did this, however short the cut.

**Fix.** Stale entries are withdrawn while the time is a guess too, in all flows at once, and get new entries if they turn out to be alive. Tasks are [moved to the end](stale-task-blocks-other-issuers.md) instead.

**Test.** `stale_entries::an_entry_that_is_withheld_while_clocks_disagree_holds_up_no_alert`.

**Cost.** A watcher may see such a reading twice.
