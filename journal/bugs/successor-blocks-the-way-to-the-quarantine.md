# A successor blocked its predecessor's way to the quarantine

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A mirror's only route led through the lost sensor's successor. None of the 11 messages reached the quarantine.

**Cause.** A node refuses pieces in its own name that its keys in force did not seal.

**Fix.** It still does, but first sends them on inside a `Parts` control message, from which the destination takes them into its quarantine (`relay/seals.rs`). The mirror keeps them, and offers them ever more rarely, as it does beside the post. Storing them was not tried: a source reports on all that it holds in its name, so a captor could have written into its books.

**Test.** `crates/node/src/tests/revocations.rs`: `a_lost_sensors_backlog_reaches_the_quarantine_through_its_small_successor`.

**Cost.** A receipt for each run. A destination that runs 0.5.0 drops such a message, so the backlog waits until that is upgraded.
