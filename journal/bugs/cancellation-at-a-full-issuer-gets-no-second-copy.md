# A cancellation at a full issuer got no second copy

**Found by** the tester of the core, a model.

**How it showed.** A post whose store was over 80% full confirmed a cancellation, and burnt a minute later beside a truck with room. The task ran.

**Cause.** A gathered cancellation stopped at the level of readings, though tasks were still accepted.

**Fix.** That of [a cancellation after a reboot](cancellation-after-a-reboot-gets-no-second-copy.md). A cancellation also has room wherever a task has, and the first 3% of the store for each destination may go as high as a question.

**Test.** `cancels::so_do_those_at_an_issuer_that_is_full`, and the script of this name.

**Cost.** Hundreds of cancellations that come seconds apart can now take the room of alerts, as the tasks that they replace could. Beyond that level one stays untold, and is counted.
It is not refused, since cancelling is what frees such a store.
