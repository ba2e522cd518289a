# A task for a gateway whose key was lacking travelled unencrypted

**Found by** a tester of the connectors' fixes, a model. The task's text lay on a relay's disk.

**Cause.** Such a task crosses as an alert, which waits for no key. A truck is given no other truck's key, so its larger tasks went plain as readings too.

**Fix.** The gateway marks every task, in any class, and the node refuses a marked body as `awaiting_key` until it can encrypt it. Waiting alone would have stopped tasks between two trucks for good. So the
node also sends the other a question, and takes the certificate that the receipt encloses. Fire alerts have no such mark, and still go at once. A twin: a retry that refilled damaged pieces after a restart
wrote them plain if the key had been forgotten.

**Test.** `a_gateways_task_waits_for_a_key_that_its_node_was_never_given_and_no_relay_reads_it`. The twin has none.

**Rejected.** Using that key for readings too. It is kept only in memory, so after a restart they could not be sealed again when a key is revoked.

**Cost.** 31 bytes for each task, which is no longer packed, and one more round trip for the first after each start. A task on its way through both a restart and a revocation ends as expired.
