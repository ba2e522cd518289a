# A node panicked on a card that it had filled

**Found by** the tester of custody and stores, a model.

**How it showed.** Exit 101, "room for a note was checked", within a minute on a card of 2 MB.

**Cause.** The check and the write each looked at the disk. Between them the commit thread wrote its batch, which was then counted twice.

**Fix.** `Store::put_reserved` cannot fail: the check is the only look. If the disk really has no room, the commit fails and the node opens its store again, having acknowledged nothing.

**Test.** `a_record_whose_room_was_found_is_taken_while_a_commit_uses_the_disk` in `crates/store/tests/store/full_disk.rs`. It uses the new call, so it does not build on 0.3.0; the script shows the panic there.

**Cost.** None.
