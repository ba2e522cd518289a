# A file counted as on two disks once its first piece was

**Found** by the tester of custody, a model. With a seventh of a file on a neighbour, `on_one_disk` was 0 and `trace` said `handed_on`.

**Cause.** `status` counted first pieces, and `trace` looked only at the first.

**Fix.** `status` counts a message if any of its pieces counts. `trace` names a copy or a custodian, and says `handed_on`, only for the whole message. The metrics and the console read those.

**Test.** `a_file_that_is_only_partly_copied_is_on_one_disk`, in `crates/lab/tests/promises/custody/second_copies.rs`.

**Cost.** None.
