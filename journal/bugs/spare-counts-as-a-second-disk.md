# A copy that could be evicted counted as a second disk

**Found by** the tester of custody, a model, by reading.

**Cause.** `on_one_disk` and `trace` counted any neighbour that had taken a copy. A spare is evicted with no word to its giver.

**Fix.** A source counts only a neighbour that has custody or is a mirror (`Exchange::promised`).

**Test.** `a_copy_that_may_be_evicted_is_no_second_disk`, in `crates/lab/tests/promises/custody/second_copies.rs`.

**Cost.** A message that a carrier has copied shows as on one disk until its mirror is made, at 12 s.
