# A message that ended behind 500 unanswered ones was not reported

**Found by** a developer of the bridge, a model. Its source heard only `overdue` until those before it had gone.

**Cause.** Only a page says that a message has ended, and a page begins at the head of the inbox.

**Fix.** The bridge times each message that it offers before its turn. When it has known one for its whole lifetime and 10 s, it puts a notice by, and acknowledges the message as skipped.

**Rejected.** Going by the age that a watch shows. That can be a relay's word alone, and could end a live alert.

**Test.** `test_an_alert_that_ends_unanswered_behind_unanswered_readings_is_reported_in_doubt[600]`.

**Cost.** One entry in memory for each such message. The report is late by the age that the message had when it was first offered, and a restart begins the count again.
