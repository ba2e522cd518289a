# A device's restart held back `delivered` for minutes

**Found by** the tester of the core, a model.

**Showed as** `overdue` that settled up to 640 s after the acknowledgement, when the node had restarted while its application worked past the lifetime.

**Cause.** That the source had asked was kept only in memory, and its questions had backed off.

**Fix.** After a start, a node takes it that it has been asked about whatever is in the application's hand and may be stale.

**Test.** `served::a_receipt_for_what_was_in_hand_through_a_restart_settles_overdue_at_once`.

**Cost.** One control message that may be needless, for each such flow. No note was added.
