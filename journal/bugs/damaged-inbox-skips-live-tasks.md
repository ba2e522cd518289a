# Damage to a device's inbox let later tasks pass live ones

**Found by** the tester of the operator's tools, a model.

**How it showed.** With 8 KiB zeroed in a store that held unread tasks, the later ones ran. Those that were hit were then skipped, and reported `expired` with an hour to live. Losing the whole disk was safe.

**Cause.** Order is enforced only as a task gets its entry. Damage that takes both copies of a note counts as a lost disk, but the surviving entries stayed, on both sides of the hole.

**Fix.** After such damage no task keeps its entry (`recover_from_loss`). Each is in doubt, and takes its turn afresh.

**Test.** `stale_entries::no_task_passes_those_that_damage_has_taken_from_the_inbox`.

**Cost.** If the application has no record, unread tasks that the damage did not hit now wait in doubt, as after a lost disk.

**Caused by this fix, and [mended in 0.5.0](../served-across-a-restore.md#two-starts-of-an-issuer-k57).** Even with a record, they wait for their issuer's word if they are from two of its starts. If it stays out of reach they expire, and are truly reported so. The tester of the later fixes, a model, found it: `tests/bugs/scripts/operator/damage-holds-unhit-tasks-for-their-issuer.py`. No fix was tried. This one stays, since the old fault skipped live tasks with their issuer in reach.

**What failed.** Withdrawing only the entries behind the first hole left 12 of 40 places wrong, where 19 had been. A loss also forgets which start of an issuer came last. So when a task's piece was hit and its entry was not,
only its own start's entries were withdrawn, and the next start's ran before them.
