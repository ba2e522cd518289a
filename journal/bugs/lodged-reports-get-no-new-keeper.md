# Unread reports got no new second copy when their keeper lost its disk

**Found by** the tester of the core, a model.

**How it showed.** A post's ten unread reports were lodged with a sensor. The sensor lost its disk, and 150 s later the post did. All ten were gone.

**Cause.** A lodging counted as a second copy for as long as its `Returned` message was unanswered, whatever had become of the sender.

**Fix.** That message waits at its destination like any other, so [the fix for those](destination-is-left-as-the-only-disk.md) gives it a mirror.

**Test.** `unread_reports_outlive_their_keeper_and_later_their_own_disk` in `crates/lab/tests/promises/custody/last_disk.rs`.

**Cost.** Up to three mirrors of each lodging in each start.

**Not done.** The first plan was to lodge the reports again. That needs a second timer and a rule for which lodging replaces which, and a node that roams would lodge everything at each stop.
