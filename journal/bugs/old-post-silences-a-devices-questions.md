# Beside a post of 0.3.0, a device stopped asking for outcomes

**Found by** the tester of the core, a model.

**Showed as** `overdue` that never settled, on a clean link.

**Cause.** A device tells its issuer of each wait, and again in each start. Release 0.3.0 signs for none of those, so they stayed for a week, and 32 of them counted as all the questions that may be open.

**Fix.** A device tells of no wait while eight such words are on their way. Leaving them out of the count would have let them fill the room for control messages instead.

**Test.** `holdups::word_of_a_wait_does_not_pile_up_while_its_issuer_signs_for_none`.

**Cost.** After eight starts with no path, the latest news of a wait needs a round trip first.
