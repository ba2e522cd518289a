# A restart on a clock that nobody has checked leaves a new message in doubt

**Still open.** The report is true: neither node can tell.

**Found by** the fault search, seeds 130013653, 130084663 and 3002001017.

**Shows as** `in_doubt` for good, for a message that is newer than its destination's loss. Its source began on a new disk with a wrong clock, accepted the message, and restarted before it had met anybody.
A restart within one boot is timed by the machine, so on a real node it takes a reboot.

**Proof.** The only date from before the restart was wrong by an unknown amount, and no running clock was read on both sides of it. So the gap may be of any length. In a twin history the source's disk was copied, the
message was delivered, the destination lost its disk, and the source went back to the copy. Its clock had stood still, or had been set. A reading with no receipt moves no position, so both nodes see the same in both.
To deliver in one is to deliver twice in the other.

**What was tried.** `experiments/trust-a-wrong-clock-with-the-gap.patch` believes the gap that a wrong clock has shown, if it is put right only after the start. That mends 130013653 and neither of the others, and
delivers twice in the twin.

**Tests.** `first_meetings::time_off_on_a_clock_that_nobody_has_checked_leaves_nothing_new_in_doubt` is expected to fail, and the test before it plays the twin. The checker was not changed.
