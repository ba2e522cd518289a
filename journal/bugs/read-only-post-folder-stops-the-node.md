# A post whose folder had gone read-only stopped at every start

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Its store was sound, but an accepted task never left, and `check` said that all was good.
- **Cause.** The node waited only for a folder that was away. Any failure to open one that was there ended it.
- **Fix.** If the disk is at fault, the node runs without the post's services, says why in `status`, and tries the folder every 2 s. `check` fails a
  folder that cannot be written.
- **Test.** `a_post_whose_folder_has_gone_read_only_runs_without_it_until_it_is_mended`, in `crates/cli/tests/node/cards.rs`.
- **Cost.** None.
