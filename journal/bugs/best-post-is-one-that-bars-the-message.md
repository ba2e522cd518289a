# `best_post` chose a post that the message could not reach

Found by the tester of radios, a model.

**How it showed.** A reading was addressed to headquarters, whose only link barred readings.

**Cause.** The choice took any route, whatever it barred.

**Fix.** It takes only routes that admit the message's class. `/v1/posts` names the best for a reading.

**Test.** `crates/lab/tests/promises/radios.rs`: `the_best_post_is_not_one_that_no_reading_can_reach`.

**Cost.** None.
