# The bridge published a task long after it had expired

**Found by** the tester of the connectors, a model.

**How it showed.** After a silent link, a task of 10 s came as a live one 36 s late.

**Cause.** A page outlasted its connection, and was published again unchecked.

**Fix.** The bridge works in rounds of about a second. What the broker has not taken by then, or when the connection ends, is read again, so
the node decides whether it is still alive.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_task_that_ends_while…`.

**Cost.** Such a task is reported `in_doubt`. A task that is already in the socket when the link falls silent can still arrive up to 30 s
later.
