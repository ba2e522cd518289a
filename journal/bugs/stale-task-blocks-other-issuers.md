# One issuer's stale task blocked every other issuer

**Found by** the tester of task order, a model.

**Showed as** a new task from another post that was never served, after a power cut of all nodes.

**Cause.** A stale or damaged task could not be withdrawn once a later start of its issuer had a task in the inbox, since it would have lost its place. The page ended there.

**Fix.** If anything behind it can be served, all of that issuer's entries move to the end of the log, in their order (`defer_tasks`). They stay entered, so no rule of order is asked again.

**Test.** `stale_entries::tasks_that_wait_behind_a_stale_one_hold_up_no_other_issuer_and_keep_their_order`.

**Cost.** While a task is withheld, each arrival rewrites that issuer's entries, and waits for one more sync.

**Not built.** Withdrawing them all means rolling back which start ran last, across restarts.
