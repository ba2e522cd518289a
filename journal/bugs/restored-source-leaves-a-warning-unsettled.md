# A restored source left delivered messages unreported

- **Found by** the audit, when CI began to upgrade from 0.7.0.
- **How it showed.** With `--seed=3`, a sensor is copied while its readings wait at a paused post, and is rolled back after their delivery. It warned `overdue` for two, and never said more.
  That showed in 5 of 6 runs, in 3 of 4 in which 0.7.0 was "upgraded" to itself, and in 1 of 5 from 0.6.0. So it had been a chance failure of CI all along.
- **Cause.** The old disk asked about one message. The answer had that one's outcome alone, but the whole floor. The source took all its other messages below that floor for ones whose outcomes
  were forgotten, and let them go with no report. If the post's notice came first, all was well.
- **Fix.** An answer about anything that the source has known also names the other outcomes that are kept below the floor.
- **Wrong guess.** We first took it for the documented case of a message that ended long ago, and listed it as open. The record then showed that messages with receipts had lost their repeated reports too.
- **Test.** `an_answer_about_what_a_source_has_known_names_the_other_outcomes_below_the_floor`. The audit passed 4 runs of 4 with the fix. A scripted mesh did not show the bug, since its notice always came first.
- **Cost.** A few more bytes in such an answer.
