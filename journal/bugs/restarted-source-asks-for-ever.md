# A restarted source never got `expired`, and asked without pause

**Found by** the tester of the fixes to stores, a model. The fix of mixed-outcomes-stop-a-flow caused it.

**How it showed.** A sensor with 1,000 expired readings of two lifetimes was restarted, and met a 128 kB post. 645 stayed `overdue`, and its questions kept the radio 87% busy.

**Cause.** A ledger at its limit for expiries refused even those that would join two ranges. It counted on the floor rising, which an earlier start that holds no piece cannot vouch for. And a source with more to ask than one question holds asked again after every answer, also an empty one.

**Fix.** An expiry that follows on from another is taken. Questions name the lowest messages first. After an empty answer the source waits, ever longer.

**Test.** `a_restarted_source_learns_of_each_expiry_from_a_small_post` and `a_question_that_settles_nothing_is_not_repeated_at_once` in `crates/lab/tests/promises/full_stores/holes.rs`.

**Cost.** After an empty answer, the rest of a long list is asked about at least 10 s later.

**Not taken.** A floor from the awaited notes of an earlier start. Below them there may be messages that a lost disk had and a mirror keeps.
