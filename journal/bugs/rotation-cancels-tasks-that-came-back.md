# The last step of a rotation cancelled tasks that had come back

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A post lost its disk after its new keys were announced. Its mirror gave five tasks back under the old key, and the revocation cancelled them all.

**Cause.** A mirror got new seals only at the revocation.

**Fix.** At the announcement, a mirror in earshot asks for the issuer's tasks again, and an issuer with later keys seals the tasks of its earlier starts afresh (`relay/seals.rs`, `relay/weighing.rs`).

**Test.** `crates/node/src/tests/revocations.rs`: `a_task_outlives_the_loss_of_its_issuers_disk_between_the_steps_of_a_rotation`.

**Cost.** Each waiting task crosses to its mirror once more.

**What failed.** Sealing again whatever came back under a key in force passed that test too. But a successor that had not yet heard of the revocation then signed a captured post's tasks, which `a_successor_does_not_seal_a_captured_posts_tasks_again` caught.

**Left as it is.** If the mirror was away when the announcement came, the tasks are still cancelled and reported. What comes back then cannot be told from a captor's work.
