# Alerts for a second gateway went at one a second after a short cut

- **Found by** the tester of the last fixes, a model, in [an earlier fix](alert-waits-behind-readings-for-a-second-gateway.md).
- **How it showed.** After a cut of 16 s, 200 alerts took over two minutes, and a task expired behind them.
- **Cause.** Any cut looks like a backlog. All were booked as alerts, and then waited for the node's limit.
- **Fix.** The gateway keeps within that limit itself, and the rest cross as readings.
- **Test.** In `crates/gateway/tests/gateway/`: `second_gateway.rs`, `alerts_beyond_the_nodes_limit…`.
- **Cost.** In a real backlog those wait. Alerts among them go again as the limit allows.
