# Alerts restarted a file for ever if the spool had no room for its fragments

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** With an alert every 8 s, a transfer of 17 s was begun 13 times and never ended.

**Cause.** [A transfer that holds up an alert is ended](gateway-file-restarts-for-ever.md), to go on in fragments. With no room for
those it went whole, and was ended again.

**Fix.** A transfer that could not be cut does not give way.

**Test.** In `crates/gateway/tests/gateway/`: `transfers.rs`, `a_transfer_does_not_give_way_again…`.

**Cost.** In so small a spool, alerts wait for the file, as in 0.3.0, and the first costs it one restart.
