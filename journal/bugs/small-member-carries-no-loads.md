# A member that was too small for a file carried none of it

**Found by** the author of the ferrying of loads, a model, who left a test that was expected to fail.

**Cause.** A stub claimed its object, and only spare objects are ferried.

**Fix.** A stub claims nothing that would not fit in the empty store. The object is then spare, and its loads can be evicted.

**Test.** `a_drone_that_is_a_member_and_too_small_for_it_brings_it_to_the_others`.

**Cost.** None is known. A member that is only full for the moment still carries no loads.
