# Open: a relay's own backlog shuts out the backlogs behind it

**Found by** a tester of the fixes, a model. Release 0.3.0 has it too.

**Showed as** four sensors whose backlogs did not move for 120 s, while their only truck sent its own 3 MB. Fresh readings passed.

**Cause.** A relay holds its neighbours while its queue is full, and `queue_percent` counts all that it has for that destination, its own readings included.

**Not mended.** Leaving out the relay's own readings is the likely cure, as the queue of fresh ones does. Nothing was tried, since it changes how every heal storm drains and no time was left to compare those.

**Test.** `storms::sensors_take_turns_with_the_backlog_of_their_only_truck`, expected to fail.
