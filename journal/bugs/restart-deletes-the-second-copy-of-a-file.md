# A restart deleted the second copy of a group's file

**Found by** the tester of groups, a model. The issuer burnt, and its small neighbour deleted the last copy as it started. A reader of the manual had
also noted that `status` counted a spare copy as a second disk.

**Cause.** Charters had a 32nd of the store, first come first served, so that of an object which the node guarded could be in memory alone. And a
neighbour said only that it had every part, not whether it would keep them.

**Fix.** The longest-lived charter of each object that has a part here is always saved. A whole copy that is spare, or partly in memory, is advertised
at a cost of 1 in place of 0, and only 0 counts as a second disk. Release 0.5.0 reads that as a whole copy one microsecond away.

**Tried, and wrong guesses.** Keeping any object that a kept stub names, with or without a charter, left a revoked issuer's file at its mirror for
good, and failed `a_revoked_issuers_file_is_not_served_and_is_freed`.

**Test.** `a_small_second_disk_that_knows_of_many_files_keeps_it_through_a_restart` and `a_copy_of_it_that_may_be_evicted_is_no_second_disk`, in
`crates/node/src/tests/objects.rs`. Both failed before.

**Cost.** A note and at most one more sync for each stored object. A neighbour of 0.5.0 still passes its spare off as a second disk.
