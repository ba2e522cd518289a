# One large alert stopped all urgent bundles for a second gateway

- **Found by** the tester of the last fixes, a model, in [an earlier fix](alert-waits-behind-readings-for-a-second-gateway.md).
- **How it showed.** Behind a backlog and an alert of 1,950 bytes, nothing came.
- **Cause.** It had to cross as a reading, the full node refused it, and a refusal stops a lane.
- **Fix.** In that lane only the refused bundle waits.
- **Test.** In `crates/gateway/tests/gateway/`: `second_gateway.rs`, `an_alert_that_must_cross…`.
- **Cost.** Each is tried once a second.
