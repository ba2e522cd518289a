# A gateway whose clock was fast refused everything from dtn7

**Found by** the tester of the connectors, a model.

**How it showed.** With its clock two hours fast, it called each fresh bundle expired.

**Cause.** dtn7 sends no age block, and the gateway went by its own clock even when its witnesses contradicted it.

**Fix.** It goes by the date that most clocks read: its own, its node's neighbours', and the last date from a peer. In a tie a task is
judged by the latest, and anything else by the earliest. A step of the clock while the gateway runs ages nothing.

**Test.** In `crates/gateway/tests/gateway/`: `tasks.rs`, `a_dated_bundle_is_judged…` and `a_step_of_the_clock…`.

**Cost.** None.
