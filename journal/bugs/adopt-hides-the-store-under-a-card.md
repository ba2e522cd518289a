# `embermesh-adopt` moved the store under a card that was not mounted

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The script failed, and said to mount the disk and run it again. The second run succeeded, and none of 20 accepted readings came.
- **Cause.** It removed the original before its check, which is the step that reads `/etc/fstab`. The card then hid the only copy.
- **Fix.** It copies, checks, and only then removes the original. If the check fails for any reason, it removes the copy. The word that it leaves for
  an old release's successor no longer gives up a missing card.
- **Test.** `a_folder_that_is_adopted_before_its_card_is_mounted_stays_whole`, in `crates/cli/tests/node/procedures.rs`.
- **Cost.** None.

Checking before the copy was rejected: an empty folder fails the check on a machine that has had a store, and a successor is adopted onto just such a
machine.
