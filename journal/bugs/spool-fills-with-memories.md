# A small spool filled with memories, and stopped the gateway

**Found by** the tester of the connectors, a model.

**How it showed.** After 42,000 readings a spool of 2 MB refused everything, and could not even book what it held.

**Cause.** Memories counted against no share.

**Fix.** They have an eighth of the spool, and the oldest go beyond that, also from a spool that is jammed when it is upgraded. Bundles
leave up to 256 KiB free, of the cap and of the disk, for bookings, memories and positions. One half-joined bundle of each sender may pass
its share, so that such bundles cannot block each other.

**Test.** In `crates/gateway/tests/gateway/`: `keeping.rs`, `memories_never_fill…` and `half_joined_bundles…`.

**Cost.** Each share is an eighth smaller, and a spool under 150 MB remembers fewer than 100,000 bundles.
