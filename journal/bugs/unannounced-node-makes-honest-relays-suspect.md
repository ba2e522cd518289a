# An unannounced node had honest relays marked as suspect

Found by the tester of the keys, a model, with real processes.

**How it showed.** Two minutes after a new sensor started, each hop toward the post marked the next as `SUSPECT`.

**Cause.** Only a destination's signature clears a neighbour, and the refusal had none.

**Fix.** A holder asks about pieces that were handed back, and a post that has no keys of their source signs that it cannot take them, as it does when it is full (`relay/arrivals.rs`). So does a post that lacks the newest joint key.

That cannot serve a successor or a rotated node. The post would have to go by the generation that a piece names, and a captor could write a false one into all that it passes on, and so be cleared for ever. There the holder goes by what it knows itself: a refused piece whose own copy names keys that are not announced here counts against nobody (`relay/suspicion.rs`).

**Test.** `crates/node/src/tests/late_announcements.rs`: `nobody_is_accused_while_a_source_waits_for_its_announcement`.

**Cost.** A query and a signed answer about every 40 s for each waiting flow. If a rotation is never announced, because the posts got new credentials instead, a captor that hands that node's pieces back is not routed around until it is. The source's `status` asks for the announcement.

**What failed.** Signing for a revoked source too took the go-ahead from its mirror, and delayed the backlog on its way to the quarantine.
