# A copy that came back was reported `expired` a second time

**Found by** the fault search, seed 853003687.

**Showed as** a second `expired` for a reading, with no restart.

**Cause.** A neighbour handed its copy back after the source had ended the message. The gate on reports notes no final report for a reading that was not booked, as only a task was thought to be reported when it comes back.

**Fix.** A copy that comes back to the start that accepted it gets no report, if that start knows its outcome.

**Test.** `found::a_copy_that_comes_back_to_the_start_that_ended_it_is_not_reported_again`.

**Cost.** None.
