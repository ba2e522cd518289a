# A backup that was unpacked over a replacement store mixed two logs

**Found by** the tester of the operator's tools, a model.

**How it showed.** A node lost its disk and started on a blank one, and its backup was then unpacked there. 6 of 8 posts ran a task of 20 s after 51 s. A device ran its later tasks, and skipped six live ones.

**Cause.** Each store numbers its segments from a random start, so neither replaced the other's, and recovery read both as one log. The backup's stamps were read by the other store's calendar, and the entries of two inboxes shared their indexes.

**Fix.** The store refuses to open if its records lie over 2^24 segments apart, and `synced` does not account for both sets (`OpenError::TwoStores`). Nothing is deleted, and the error says how to tell the two apart.
A folder that an earlier release has already mixed still opens.

**Test.** `a_folder_that_mixes_two_stores_is_refused_until_one_is_moved_out`, and the test after it, in `crates/store/tests/store/folder.rs`.

**Cost.** The node is down until the operator, who is there to restore it, has chosen one store. Once in 2,000 two stores start too close together to be told apart.

**What failed.** The tester of the fixes, a model, broke the first version twice. It went by the signs of an overlaid store, which the backup of a running node does not give. And after one set had been moved out, the other
store's `synced` made the log go on at that store's address, which left a gap in a single store. Such a note is now ignored. Looking for the gap among the files took a stray file for a store.

A second tester, a model, broke the next version. A folder that 0.3.0 had joined was refused for good after a crash that left retired segments behind, since the note does not count those. **That is open**, and `two_joined_stores_still_open_after_a_crash…` is expected to fail. By reading, deleting `synced` opens such a folder.

Leaving retired segments out of the check mended it, and was undone (`experiments/two-stores-without-retired-segments.patch`). A third tester, a model, showed that the backup of a busy node was then merged four times as often: 51 of 120 slow backups against 14, with the replacement's segments the lower. Its copied note still counts segments that were retired later. Counting only tombstones before the note's end should mend both, and there was no time to try it.
The 14 are **open** too. By reading, they come from segments that are deleted before the backup reads them.

**Not built.** Merging them. Every note that exists once would need its own rule, and the node cannot know which of the two the operator wants.

**Since then** each [store has a name](../store-has-a-name.md), which closes both open cases.
