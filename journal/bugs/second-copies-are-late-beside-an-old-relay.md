# Second copies were minutes late beside a relay of 0.4.0

**Found by** the tester of the store, a model, on real processes.

**How it showed.** At 50 kbit/s, a sensor accepted 2,457 readings in one batch, and burnt 70 s later. Some 1,820 had no second copy.

**Cause.** A source accepts what its radio can copy in 20 s, and weighed each piece as it is stored. An old neighbour is sent the long form, which was six times as long.

**Fix.** The source also counts what the long form adds, and holds that against each neighbour of an old release. An offer to such a neighbour had the same fault, and now gives the long form's size. The script accepts 432 readings, and loses none.

**Test.** `a_source_takes_no_more_readings_than_can_reach_an_old_neighbour_in_their_long_form`. The offer's size has no test.

**Cost.** Beside old neighbours alone, a large batch gets `rate_limited` sooner.
