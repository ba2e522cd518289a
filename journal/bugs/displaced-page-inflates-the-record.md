# A displaced read said that the node had just started

**Found by** the tester of order, doubt and clocks, a model.

**Showed as** a task delivered twice: an application that added up the pages' uptimes claimed that its record reached further back than it did.

**Cause.** The empty page for a displaced read had default values for `uptime_s`, `follows_on` and `wants_record`.

**Fix.** It gets the true ones, taken before the new read is noted. Pages of reports have no such fields.

**Test.** `positions::a_read_that_another_ends_is_told_the_true_uptime`.

**Cost.** None.
