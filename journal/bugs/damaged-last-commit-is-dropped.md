# Damage to the last commit dropped it unseen

**Found** by the store's author, and [accepted then](../store-torn-or-damaged.md) as the price of one sync a commit.

**Cause.** A damaged last commit looks just like a torn one.

**Fix.** After each sync the store writes the log's end to a small file, `synced`. That needs no sync of its own, since an old value is only less evidence. A gap below that end is damage: it is counted, and the rest of the commit stays.

**Test.** `a_spoiled_byte_costs_at_most_one_record_and_brings_none_back` and `a_synced_tail_that_is_cut_off_is_counted_and_what_is_left_of_it_stays`, in the store's tests. The test that cuts a tail to imitate a tear now also clears the note.

**Cost.** One more small write a commit, and one more file.

A mark after the commit was rejected: the sector that takes the commit would take it too. If the power fails before the kernel writes the note, and the commit is also damaged, it is still taken for torn.
