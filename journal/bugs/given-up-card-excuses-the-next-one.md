# After one card was given up, a node ran under the mount point of the next

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Both cards had one line in `/etc/fstab`. At a boot without the new one, an alert was accepted onto the old copy, and never came.
- **Cause.** The word that gave the first card up lay under the mount point, where the node on the new card could not clear it.
- **Fix.** That word ends once the store has been read by another program, as a copy to a new card does. The tag's time of access shows it.
- **Test.** `a_card_that_the_operator_gave_up_is_not_waited_for_again_but_the_next_one_is`, in `crates/store/src/disk/site.rs`.
- **Cost.** After a backup, a node whose dead card is still listed waits at its next start, and says why.

With `noatime` nothing shows the copy, and what lies under the mount point is the same whether or not a new card exists. Ending the word at every
start there would stop an unattended sensor at its second boot. A test in the same file shows it, and is expected to fail.
