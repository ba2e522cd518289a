# A backup from before a lowered cap stopped the node for good

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The backup was unpacked over the data folder. The node said that there was no room even to start, on a disk with gigabytes free.
- **Cause.** The folder's garbage was over the cap. The node wanted room for the note of its loss before its first commit, and only a commit compacts.
- **Fix.** Those few notes may go beyond the cap. Only a full disk stops a start (`recover.rs`).
- **Not chosen.** Compacting first would wipe out the signs of the loss before it was noted.
- **Test.** `a_node_starts_when_a_backup_from_before_a_lowered_cap_is_unpacked_over_its_store` in `crates/lab/tests/promises/full_stores/draining.rs`.
- **Cost.** Such a node can answer `store_full` for its first few commits.
