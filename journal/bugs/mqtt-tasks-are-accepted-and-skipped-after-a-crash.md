# MQTT tasks were accepted and then skipped after a crash

**Found by** the tester of the clients and connectors, a model. A post lost its node's disk in a burst and came back before its broker, and an operator sent the device one task. Then 62 tasks got ids, never ran, and were reported `expired`. A plain kill proved to be enough.

**Cause.** [The fence](../mqtt-crash-or-copy.md) books up to 64 requests ahead. The next start must take them for retries, and it learnt their bodies only from the broker, so any newer task passed them.

**Fix.** The folder keeps each booked task with its booking (`mqtt/ahead.rs`). A start puts them into its node's queue before it serves anybody. Each gets what is left of its lifetime, by the post's clock or the date, whichever says less. A refusal is saved before it is published.

**Rejected.** Noting which bookings are untried, and booking those again: a copy from the middle of a batch has the same marks, and would run tasks twice. One task for each round trip still loses one, and is slow.

**Wrong guess.** I first saved an order's bookings and its task in two steps, and the test's kill fell between them.

**Test.** `test_a_request_that_was_booked_before_a_crash_is_not_passed_by_an_operators_task`. The tester's script went from 62 to 0.

**Cost.** Tasks' bodies are written to the folder, in the sync that there already was. A task that the node refuses after booking it costs one more.

**Left, by reading.** A task that another had overtaken just before the node's disk was lost is still skipped. A copy from the middle of a batch, restored within the tasks' lifetime, offers the rest under their first bookings, though its original may have refused one or booked it again.
