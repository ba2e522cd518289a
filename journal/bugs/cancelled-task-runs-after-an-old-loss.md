# A cancelled task ran on a device that had once lost a disk

- **Found by** the tester of the fixes to order and reports, a model.
- **How it showed.** After a plain restart, a task was served 20 s after its cancellation had come.
- **Cause.** The fix in question-beats-the-record.md made every question wait for the record, in every start after a loss. Serving did not wait.
- **Fix.** Only a span that a lost disk may have delivered waits, and even its unserved entries are ended at once.
- **Test.** `a_cancellation_does_not_wait_for_a_record…` in crates/lab/tests/promises/readers/positions.rs.
- **Cost.** None.
