# Decrees that were published at a small node shut out its alerts

Found by the tester of the last fixes, a model, with real processes.

**How it showed.** About 280 announcements, published at a sensor of 128 KiB on a steady link, filled its store. It refused alerts and got no task until it was restarted. 0.3.0 does the like.

**Cause.** The fix in published-decrees-lost-at-restart.md let them take all the room for notes, and freed them only when a meeting began.

**Fix.** Beyond the first few, `publish` is refused where it would leave under 16 kB for the node's own readings. And a neighbour that has been sent decrees answers with its sums once they stop, so the room comes back within the meeting.

**Test.** `crates/node/src/tests/decrees.rs`: `decrees_that_are_published_at_a_small_node_leave_room_for_its_messages`, `published_decrees_give_their_room_back_within_a_meeting`.

**Cost.** One record of about 70 bytes on each link, after each burst of decrees. A small node refuses sooner, and takes more within a minute. A neighbour of 0.3.0 sends no sums, so beside it the room comes back only at the next meeting.

**What failed.** A fixed share, of a third or of 70%, refused a whole fleet's decrees at a post of 4 MB, which two tests publish there.
