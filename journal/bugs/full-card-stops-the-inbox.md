# A post that had filled its card could not be read empty

**Found by** the tester of custody and stores, a model.

**How it showed.** After about 1,000 of 73,000 entries, read one at a time, every read got `disk_full` for good.

**Cause.** Acknowledgements spent half of the disk's reserve before there was enough garbage for compaction to begin. A disk that another program had filled ended the same way.

**Fix.** Once an eighth of the reserve is gone, compaction runs to win that much back, however little garbage there is. Other notes stop sooner than acknowledgements do.

**Test.** `a_note_that_is_rewritten_for_each_removal_never_uses_up_the_reserve` in `crates/store/tests/store/full_disk.rs` fails without the compaction. A whole node is tried by `a_post_on_a_full_disk_is_read_one_entry_at_a_time` in `crates/lab/tests/promises/full_stores/draining.rs`.

**Cost.** More copying while a disk is full.

**What failed.** The test of a whole node also passes on 0.3.0, so the store's own test was added. That one needed notes of 6 kB to outrun compaction on the simulated disk.
