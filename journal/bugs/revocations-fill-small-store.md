# Rotating other nodes' keys filled a small store for ever

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** After 600 rotations, a sensor with 128 kB refused every reading, and no task reached it.

**Cause.** Every revocation was stored whole, twice, up to the last kilobyte. One that found no room was never written later.

**Fix.** A node lists each revoked number and generation in pages of 64, at about four bytes a node for both copies. Signed decrees, which it needs only to pass them on, share a twentieth of the store (`decrees/storage.rs`). What finds no room is written after a later commit. A store that was jammed is listed and cleared when it opens.

**Test.** `crates/node/src/tests/decrees.rs`: `a_small_store_keeps_the_revocations_of_a_whole_fleet_and_still_works`, `a_store_that_an_earlier_release_filled_with_revocations_recovers`, `a_revocation_that_finds_no_room_is_written_once_there_is_some`.

**Cost.** A new note, tag 110. With 4,162 nodes revoked, the list takes about 20 kB, and about twice that if their numbers are spread over 32 bits. After a restart a small node obeys them all, but passes on only a few until a neighbour has supplied the rest.
