# A message too large for its destination blocked later ones

**Found by** the tester of custody and stores, a model.

**How it showed.** After one reading of 900 kB to a cap of 1 MB, no ordinary one arrived.

**Cause.** A giver always offered a flow's lowest pieces, and a refusal backed off the whole flow.

**Fix.** A refused message of several pieces is set aside (`flow/aside.rs`), unless it is a task. One piece of the smallest and one of the oldest are offered now and then. After 10 s a relay stops counting such a message as a queue, and tells its givers with the `Blocked` refusal that 0.3.0 knows.

**Test.** `messages_pass_those_that_are_too_large_for_their_destination` and `a_file_that_waits_behind_an_oversize_one_goes_once_there_is_room` in `crates/lab/tests/promises/full_stores/passing_over.rs`.

**Cost.** Smaller messages can overtake a large one for as long as they keep the destination full.

**What failed.** Both probes first went in one offer. A small relay judges an offer by its first piece, so files between two oversize ones stayed stuck.
