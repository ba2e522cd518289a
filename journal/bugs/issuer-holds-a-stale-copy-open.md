# A device kept a delivered task in doubt, and asked about it for ever

- **Found by** the fault search, seed 860000569.
- **How it showed.** A healed mesh went on sending questions.
- **Cause.** A stale copy of a delivered task went through its issuer to a device that had lost its disk. The issuer held a piece of it again, so it did not tell the device that the task was over.
  Nor did it show the task as a blocker, since it knew the outcome.
- **Fix.** A task that the issuer knows was delivered is over, whatever it holds (`vouch` in `outbox/predecessors.rs`).
- **Test.** `an_issuer_that_relays_a_stale_copy_says_that_its_task_is_over` in `crates/lab/tests/promises/found.rs`. Only one timing of its 20 failed before.
- **Cost.** None.
