# A withheld task and one acknowledgement by id made a node write for ever

**Found by** the tester of the core, a model.

**Showed as** a read that never returned, and 10 MB a second written, after a reboot with no neighbour in reach.

**Cause.** A task that cannot be served yet is moved to the end of the inbox if anything else can be served. An entry that had been acknowledged by id counted as that, though it is never served. So each commit ended in another move.

**Fix.** Only entries that are neither acknowledged nor delivered count (`has_an_entry_to_serve` in `inbox/withdraw.rs`).

**Test.** `served::a_withheld_task_beside_an_entry_that_was_acknowledged_by_id_is_not_moved_for_ever`.

**Cost.** None.
