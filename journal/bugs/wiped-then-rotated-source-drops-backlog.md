# Rotating a node that once lost its disk destroyed its backlog

Found by the tester of the fixes to keys, a model, with real processes.

**How it showed.** A wiped source had five messages back from its mirror, and was then rotated. None arrived, and tasks were reported `expired` with a day left.

**Cause.** A revocation drops what came from elsewhere under the revoked key, since a captor may have made it. A source's own pieces that had come back looked just the same.

**Fix.** A note records the generation of keys that last ran on the disk. The first start with later keys seals again, on disk, what had come back under the keys that ran there (`decrees/rotation.rs`). A successor never ran with the old keys, so it still signs nothing of a captor's, however often it restarts.

**Test.** `crates/node/src/tests/revocations.rs`: `a_rotated_source_still_sends_what_its_mirror_had_given_back`; `a_successor_does_not_seal_a_captured_posts_tasks_again` now restarts the successor.

**Cost.** Note 111, only on nodes with later keys. If a key has leaked and its holder has fed forgeries to the living source, a rotation signs them, unless the revocation is published there first; docs/security.md says so.

**Still open.** What comes back only after the rotation cannot be told from a captor's work, and is dropped.
