# A relay's own backlog shut out the backlogs behind it

**Found by** a tester of the fixes, a model. Release 0.3.0 has it too.

**Showed as** four sensors whose backlogs did not move for 120 s, while their only truck sent its own 3 MB. Fresh readings passed.

**Cause.** A relay holds its neighbours while its queue is full, and `queue_percent` counted all that it had for that destination, its own readings included.

**Fix.** A relay's own readings are left out of its queue once they need more than 10 s of its link. They then take turns with the flows behind it.

**What failed.** Always leaving them out. That left the heal storms as they were, and took the late readings of `satellite` from 508 to 200.
But on seed 1 of `scenarios/copy-pressure.toml` it took them from 10,021 to 14,251, since each relay there then queues more.

**Test.** `storms::sensors_take_turns_with_the_backlog_of_their_only_truck`, which was expected to fail.

**Cost.** A relay's large backlog ends later. Seed 1 of `scenarios/heal-storm.toml` and `copy-pressure.toml` plays exactly as before. Of the other workloads that we compared, only `real-storm` changed: it drains in 84.9 s, not 84.4.
