# A task between two gateways misses its carrier

**Found by** a tester of the connectors' fixes, a model. A carrier spent 30 s beside one truck's gateway, and brought the other no task. Release 0.5.0 delivered it, unencrypted.

**Cause.** [The task now waits for its key](task-for-an-unannounced-gateway-travels-unencrypted.md), so the carrier takes only the question.

**Fix.** A truck is now enrolled with the whole roster. It had the list of members already, and 0.5.0 reads such credentials. Any other node stores the key that it has fetched (`node/src/introductions.rs`), and uses it as it would an announced one, which removed the special case for private bodies.

**Tests.** The script of this name, and for the restart `a_gateways_task_waits_for_a_key_that_its_node_was_never_given_and_no_relay_reads_it`.

**Cost.** About 100 bytes in a truck's credentials for each node. A truck's readings for devices are now encrypted too.

**What stays.** A gateway on a sensor or drone, or on a truck with the credentials of 0.5.0, needs one round trip before its first task ever. No design can encrypt for a node of which it knows nothing.
