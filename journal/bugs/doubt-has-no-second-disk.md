# A message in doubt got no new second disk

**Found by** the fault search, seed 4000701199.

**How it showed.** A post had a reading in doubt. Its source lost its disk, and 150 s later the post lost its own again. The reading was gone, though the source was next door with room.

**Cause.** What is in doubt was never sent, not even to a mirror. A neighbour that had the notice of the doubt refused a copy as needless, and that notice made both partners forget that they were mirrors.

**Fix.** A doubt stops a message from travelling, but not from being mirrored.

- Its destination mirrors it as it does an unread message, and with the same small share.
- A keeper mirrors it while there is no route to its destination.
- A neighbour refuses a mirror only for a final outcome.
- Partners stay partners through the notice of a doubt, and pass that on only once. They pass on the notice that ends it.

**What failed.**

- The destination at first sent its old notice as the doubt was settled, and then forgot the mirror. It now waits until the new one is synced.
- Each flow asked a full neighbour again every 15 s, for as long as the doubt lasted: 6,560 refusals in ten minutes for 200 flows. One refusal now holds for all of a destination's flows, for 30 s.
- A neighbour with a lost disk's receipt, or of release 0.3.0, would answer `Needless` for ever. Each such answer uses up one of the message's three mirrors.

**Test.** The tests whose names have `doubt` in `crates/lab/tests/promises/custody/last_disk.rs`, and `a_source_that_has_lost_its_disk_mirrors_what_its_destination_has_in_doubt` in `found.rs`.

**Cost.** No format changes. A destination does not know whether the source still has a doubt, so each is sent once more, and takes room at a neighbour until it ends.
An issuer that has forgotten a task in doubt can get it back this way, and then reports how it ends.
