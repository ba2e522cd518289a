# A carrier that was switched off on its way back brought no receipts

**Found by** the tester of the core, a model.

**How it showed.** A truck was restarted on each way back from the post. After five trips 207 readings were delivered, the sensor had no receipt, and it refused new readings. A leg of over two hours did the same.

**Cause.** A relay deleted its pieces on a notice, and kept the notice only in memory, for two hours.

**Fix.** A notice that has no chain of custody to follow back is *carried* (`relay/board/carried.rs`). It is stored within 2 s, and kept until it is given to its source or a week of running time has passed.
Pieces are released first, whether or not it fits. After a restart its signature is checked again, and its doubts are not believed, since nothing says how old they are.

**Test.** `crates/lab/tests/promises/custody/carried_receipts.rs`.

**Cost.** Note 106 is new. Notices take up to 4% of a store and at most 4 MiB, and the oldest makes way. They cost at most one sync in 2 s. A relay on a live path stores none.

**What failed.** The first version passed its tests and not the tester's script. There the truck reached the post before its meeting with the sensor had timed out, so it sent the notice over a dead link and
stored nothing. A notice that was passed back unasked is now carried after all if that meeting ends within a minute.

**What is left.** A power cut within 2 s of a notice, or of the end of such a meeting, costs one trip. Word of a doubt still goes stale after an hour or a restart, and then waits for a quicker trip or a route.

**What it uncovered.** The extra syncs draw on the simulator's dice, and `a_post_that_comes_late_to_a_slow_crowd_has_its_backlog_within_the_promise` began to fail. It had passed by its seed:
of seeds 0 to 15, it failed on 11 without this fix and on 10 with it. It was changed to play all 16, with the same limits.
