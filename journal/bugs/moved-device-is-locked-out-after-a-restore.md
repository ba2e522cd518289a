# A moved `run_tasks` was locked out after its node was restored

**Found by** the tester of the clients, a model. It ended with `not_owner` at every start.

**Cause.** The old disk named the old path as the owner, and the program remembered only its latest.

**Fix.** It keeps every path that it has had, a line each. So does an `Outbox`.

**Test.** `test_a_program_that_has_moved_goes_on_after_its_node_is_restored_from_before_that`. **Cost.** None.
