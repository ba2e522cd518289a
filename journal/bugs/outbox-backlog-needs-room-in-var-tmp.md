# An outbox with a backlog sent nothing if the temporary folder was small

**Found by** the tester of the applications, a model. The cause, the fix and the test are with [the outbox on a full disk](outbox-keeps-saved-alerts-on-a-full-disk.md).
