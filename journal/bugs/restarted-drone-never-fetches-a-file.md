# A drone that was restarted between flights never fetched a group's file

**Found by** the tester of groups, a model. In 18 flights with a new battery after each, it loaded no byte.

**Cause.** Only its memory knew that an island needed the file, and without that need it takes a file only from a neighbour that keeps it anyway.

**Fix.** A need that the node cannot meet at once is saved in a note, which goes with the object's charter.

**Test.** `a_drone_remembers_through_a_restart_that_an_island_needs_it`, in `crates/node/src/tests/objects.rs`, which failed before the fix.

**Cost.** One small note and sync for each such object, and a new kind of note in version 5 of the store.
