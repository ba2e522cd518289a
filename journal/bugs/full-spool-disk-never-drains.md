# A gateway whose disk had filled could never drain its spool

**Found by** the tester of the edges, a model.

**How it showed.** None of 6,200 acknowledged bundles entered the mesh.

**Cause.** A bundle leaves only once its booking is on disk, and that needed ordinary room.

**Fix.** Bundles [stop short of a full disk](spool-fills-with-memories.md). Bookings, memories and positions draw on the store's
reserve, which also serves when another program has filled the disk or the cap has been lowered.

**Test.** In `crates/gateway/tests/gateway/`: `keeping.rs`, `a_spool_that_is_over_its_cap…`.

**Cost.** None.
