# One repeated file stopped every group's files

**Found by** the tester of features in combination, a model. After 256 orders with one file and a dead member, another post's file never moved.

**Cause.** Each repeat outlived the last charter by a few seconds, and so needed a new one. None could end while the dead member's first stub lived,
and each node knows only 256.

**Fix.** An object's further charters live twice as long as their stubs, so repeats share them, and an object gets only two charters for the sake of
listing members. The list is only a hint to fetch early. Since an issuer of 0.5.0 can still fill the table, a full one drops a charter that another of
the same issuer and object outlasts, and admits no such one, so two nodes cannot pass a pair back and forth.

**Tried, and wrong guesses.** Counting charters toward an issuer's 16 objects was the advice. By reading, a map that is pushed every five minutes
would then turn all later files into plain copies after 80 minutes, and firmware for thousands would be refused.

**Test.** `a_file_that_is_sent_hundreds_of_times_keeps_no_other_from_spreading`, in `crates/node/src/tests/objects.rs`, which failed before the fix.

**Cost.** The object of a repeated file stays up to twice as long if its issuer is lost. More than 16 issuers with 16 files each can still fill the
table.
