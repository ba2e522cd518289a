# A failed sync left a task in doubt that was never handed over

**Found by** the fault search, seed 120020867.

**Showed as** `in_doubt` with no disk lost and no crash.

**Cause.** The commit that failed had said that the task might be served, and had reached the disk all the same. The node was opened again and believed its disk, though the process knew that no page had left.

**Fix.** The daemon hands the new node what the old one had served (`Node::recall_served`). The simulator does the same, and no longer excuses a doubt after a failed commit.

**Test.** `found::a_failed_sync_leaves_no_doubt_about_the_page_that_it_held_back`.

**Cost.** None. A process that dies takes that knowledge with it: see [the crash at hand-over](known-crash-at-hand-over.md).
