# A device took a result for a task that it never served

**Found by** the developers. It is what is left of [a result that revived an expired task](result-revives-an-expired-task.md).

**Shows as** `finished` for a task that never ran, if the application names a wrong id after a lost disk, or after a restart and before its first read. An id that the device has skipped is always refused.

**Proof.** Until the application has presented its position, a restart looks like a restore. In one history the task never came. In the other it came and ran, and the disk went back to a copy from before it.
The device has the same disk and gets the same call, and to refuse it in the second loses a true result. After a lost disk the same holds for good.

Refusing for now, until the first read, was weighed. An application that sends its last result before it reads on would then wait for ever.

**Mended in 0.5.0** by [asking for the record or the caller's word](../served-across-a-restore.md#results-k49-k50).
