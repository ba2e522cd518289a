# An alert of 60 s was delivered a day late

**Found by** the tester of task order, a model.

**Showed as** a message with an age of 86,403 s, on the first read after a start.

**Cause.** In the first 10 s of a start, an entry that had been served in time was served again whatever its age, in case a crash had cut off the reply. Only tasks were left out.

**Fix.** The exception is gone, with the saving of running time that it needed. Every class comes as `skipped` after its lifetime, as the manual says.

**Test.** `served::a_reading_whose_reply_a_crash_cut_off_is_given_again_only_within_its_lifetime`. It had demanded the late delivery.

**Cost.** A reading whose reply a crash cut off, and whose lifetime ends before the next read, is reported `in_doubt`, [as a task is](known-crash-at-hand-over.md).
