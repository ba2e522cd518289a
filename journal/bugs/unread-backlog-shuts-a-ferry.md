# A post whose application was down filled a visiting drone

**Found by** the tester of the fixes, a model. [A destination's mirrors](destination-is-left-as-the-only-disk.md) caused it.

**How it showed.** After 14 s at the post the drone was 60% full of its unread readings, as their keeper. It carried none of a valley's readings for another post.

**Cause.** Those mirrors went to any neighbour, and stopped at 55%, the very level at which a carrier stops lifting. Only offers were judged, so they overshot too.

**Fix.** A carrier takes [only a few](parked-truck-refuses-a-posts-mirror.md). Any other node takes them only while what it keeps for that destination is under 25% of its store, counting urgent messages apart. Runs are judged as offers are (`room_for_unanswered` in `relay/orphans.rs`).

**Test.** `a_drone_that_calls_at_an_unattended_post_goes_on_carrying_for_others` and `a_destination_leaves_a_small_neighbour_room_for_others_only_copies` in `crates/lab/tests/promises/custody/last_disk.rs`.

**Cost.** More of a large unread backlog whose keepers are all lost stays on one disk.

What this left open was [mended in 0.5.0](../rationed-second-copies.md).
