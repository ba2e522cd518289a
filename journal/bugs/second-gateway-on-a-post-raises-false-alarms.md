# A bundle that crossed as an alert was an alarm at the second gateway's post

- **Found by** the tester of the last fixes, a model, in [an earlier fix](alert-waits-behind-readings-for-a-second-gateway.md).
- **How it showed.** The console showed an alarm from the first gateway's truck, with a binary body.
- **Cause.** Only tasks were kept from crossing to a post as alerts.
- **Fix.** Nothing does.
- **Test.** In `crates/gateway/tests/gateway/`: `second_gateway.rs`, `urgent_exports_cross…`.
- **Cost.** Urgent bundles wait if a post's store is full of readings.
