# A backup that was unpacked over a replacement store mixed two logs

**Found by** the tester of the operator's tools, a model.

**How it showed.** A node lost its disk and started on a blank one, and its backup was then unpacked there. 6 of 8 posts ran a task of 20 s after 51 s. A device ran its later tasks, and skipped six live ones.

**Cause.** Each store numbers its segments from a random start, so neither replaced the other's, and recovery read both as one log. The backup's stamps were read by the other store's calendar, and the entries of two inboxes shared their indexes.

**Fix.** The store refuses to open if its segments are over 2^24 apart and `synced` shows that files have been put there (`OpenError::TwoStores`). Nothing is deleted, and the error says how to tell the two apart.
A folder that an earlier release has already mixed still opens.

**Test.** `a_backup_that_is_unpacked_over_another_store_is_refused_until_one_is_moved_out`, in `crates/store/tests/store/folder.rs`.

**Cost.** The node is down until the operator, who is there to restore it, has chosen one store. Once in 2,000 two stores start too close together to be told apart.

**Not built.** Merging them. Every note that exists once would need its own rule, and the node cannot know which of the two the operator wants.
