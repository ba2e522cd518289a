# A disclaimed task ended in doubt if it was cancelled

- **Found by** the tester of the fixes, a model.
- **How it showed.** A task was served, cancelled, read again as skipped and disclaimed. Its issuer heard `in_doubt`.
- **Cause.** A cancellation notes that a served task may have run, and [disclaiming](task-that-waited-at-a-bridge-ends-in-doubt.md) left that note.
- **Fix.** It takes it back. A note that was made as the task lost its entry stays, since the owner may have forgotten that serving.
- **Test.** `test_a_task_that_is_cancelled_while_it_waits…` in `clients/python/tests/test_mqtt_expiry.py`.
