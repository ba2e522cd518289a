# Results for an absent post shut out alerts

**Found by** the tester of the core, a model.

**How it showed.** 207 results filled a 128 kB store to 93.5%, and alerts for another post were refused.

**Cause.** A result is a control message, and all of those were admitted up to 94%.

**Fix.** Results stop where a node's own readings do.

**Test.** `results_for_a_post_that_is_away_leave_room_for_messages_to_another` in `crates/lab/tests/promises/full_stores/controls.rs`.

**Cost.** A result is refused at 80% of the store, unless its post is in reach.
