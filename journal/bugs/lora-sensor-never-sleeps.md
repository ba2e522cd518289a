# A sensor on LoRa never slept, and nothing said why

Found by the tester who tried others' reports of real modems, a model.

**How it showed.** With a period of 6 s, the sleep command never ran.

**Cause.** A waking takes 4.7 s there, and the margin for a command that has yet to be timed takes the rest.

**Fix.** `check` and the log warn of a period that leaves no time for a first nap, by the sum that the node itself uses.

**Test.** `crates/daemon/src/settings/mod.rs`: `a_setting_that_cannot_do_what_it_seems_to_is_warned_of`.

**Cost.** None. Such a sensor still needs a longer period.
