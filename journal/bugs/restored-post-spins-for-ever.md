# A restored post spun for ever, skipping one task again and again

**Found by** the tester of the connectors, a model.

**Showed as** a node that answered nothing and grew by 25 MB a second, after a bridged post was restored from a copy.

**Cause.** The record was unsure of a task in doubt, so it was to be served again, and its lifetime ended as it waited. Such a task stays in doubt instead of expiring, and so it also stayed among those that wait for their turn.
Each later task that listed it gave it another `skipped` entry. One that then had to wait for another task did so without end, since each entry wakes the flow.

**Fix.** A task that ends in doubt in that way no longer waits for its turn (`amend` in `inbox/ledger.rs`).

**Test.** `lost_tasks::a_task_that_was_lacked_and_has_ended_in_doubt_is_skipped_once`.

**Cost.** None.
