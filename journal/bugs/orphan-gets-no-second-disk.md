# A message whose source was lost early stayed on one disk

**Found** by the tester who checked a record of requests, a model. A truck took custody, the source lost its disk 5 s later, and 210 s after that the truck still had the only copy.

**Cause.** Only keepers made mirrors, and a source makes its first after 12 s.

**Fix.** A piece that has no mirror yet travels with the right to make one, in the field that mirrors already use. The right moves with custody. A custodian with no route, whose giver has gone, becomes the keeper of such a piece once it is a minute old (`relay/orphans.rs`).

**Test.** `a_message_whose_source_is_lost_before_it_made_a_mirror_gets_a_second_disk`, in `crates/lab/tests/promises/custody/second_copies.rs`. The count of blind copies in `gaps.rs` now tells that one mirror from the spares.

**Cost.** Up to two more keepers of a message that left its source before it was mirrored, since a source that has flown off looks like one that has burnt. On `patrols`, bytes on air rose by 2%, with other changes included. The wire is unchanged; a 0.3.0 custodian does not use the right.

Mirroring at once when there is no route was not built: it leaves the same hole when a route breaks behind the first hop.
