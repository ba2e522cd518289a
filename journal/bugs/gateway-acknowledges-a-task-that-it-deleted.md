# A gateway acknowledged a task that it had deleted

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A peer's task ended while the node was paused, and the peer was told that it had been taken.

**Cause.** Any bundle that had left the spool undamaged passed for accepted.

**Fix.** A bundle is acknowledged only if the spool holds it or remembers passing it on. That also replaces the list of
damaged bundles.

**Test.** `a_task_that_ends_before_the_node_has_it_is_not_acknowledged`.

**Cost.** None.
