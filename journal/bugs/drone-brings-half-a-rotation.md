# A drone brought half a rotation

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A small drone heard both decrees of a rotation, restarted, and gave the post only the revocation. The post refused tasks for the live sensor as `revoked_node`.

**Cause.** With its share for decrees full, a node stored a recent revocation and no announcement.

**Fix.** The announcement of a node's keys in force is stored with its recent revocation, whichever comes first (`decrees/storage.rs`).

**Test.** `crates/node/src/tests/revocations.rs`: `a_small_carrier_stores_a_revocation_together_with_the_next_keys`.

**Cost.** A rotation displaces two older decrees from that share, where it displaced one.
