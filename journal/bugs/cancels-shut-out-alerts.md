# Cancelling filled the store

**Found by** the tester of the core, a model.

**How it showed.** 400 cancellations took a store from 24% to 95%, and alerts were refused.

**Cause.** Each cancellation was a signed message of its own, admitted up to 94%.

**Fix.** Once those for one destination take 3% of the store or 12 KiB, more are gathered for 2 s and share a message. They stop where a node's own readings do.

**Test.** `cancelling_takes_little_room_and_still_outlives_the_sources_disk` in `crates/lab/tests/promises/full_stores/controls.rs`.

**Cost.** A gathered cancellation leaves up to 2 s later. After a crash in that time, it goes with the usual questions.
