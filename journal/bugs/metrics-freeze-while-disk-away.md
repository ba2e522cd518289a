# The metrics stood still while the disk was away

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** Twenty refusals and 15 s left both figures at 0, and the radio lost its name.

**Cause.** The last status was served with only its uptime brought up to date.

**Fix.** Refusals are counted, the oldest age grows, and the radios are named.

**Test.** `crates/cli/tests/node/procedures.rs`: `the_status_goes_on_counting_while_the_disk_is_away`.

**Cost.** None.
