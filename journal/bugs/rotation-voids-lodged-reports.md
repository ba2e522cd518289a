# After a rotation, unread reports were on one disk only

Found by the tester of the fixes to keys, a model, with real processes.

**How it showed.** A post with five unread reports was rotated, and lost its disk 45 s later. None came back.

**Cause.** Its lodgings were signed with the revoked key, yet still counted as the second copy.

**Fix.** A revocation of the node's own keys, or of the neighbour that keeps a lodging, has those lodgings judged again, and what they no longer cover is lodged anew (`review_lodgings`).

**Test.** `crates/node/src/tests/revocations.rs`: `unread_reports_are_lodged_again_under_the_new_key`.

**Cost.** The reports are on one disk from the revocation until the new lodging is back, about a second with a neighbour in reach.
