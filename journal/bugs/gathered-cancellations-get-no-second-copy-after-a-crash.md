# Gathered cancellations got no second copy after a crash

**Found by** the tester of the core, a model.

**How it showed.** A post was killed 0.3 s after 150 cancellations, and burnt a minute later. 41 of the tasks ran.

**Cause.** The list of gathered cancellations was only in memory.

**Fix.** That of [a cancellation after a reboot](cancellation-after-a-reboot-gets-no-second-copy.md). A start finds the untold ones again: they are the awaited messages that are still alive, and that no stored question names.

**Test.** `cancels::so_do_those_that_were_being_gathered_at_a_crash`, and the script of this name.

**Cost.** A cancellation that had arrived but had no answer yet is sent once more after a restart. No format changes.
