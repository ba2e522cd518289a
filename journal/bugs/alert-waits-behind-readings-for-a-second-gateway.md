# Alerts and tasks for a second gateway waited behind readings for its absent peer

- **Found by** the tester of the fixes, a model.
- **How it showed.** The far spool and the far node's small store were full of readings. Nothing reached the peer that was there.
- **Cause.** Every small bundle crossed the mesh as a reading, in one lane and one flow.
- **Fix.** Urgent bundles have a lane of their own. Once another bundle has waited 10 s for that gateway, they cross as alerts, for which nodes keep room.
- **Not chosen.** Always crossing as alerts, of which a node sends one a second. Limiting the readings that are under way, which would starve a path of carriers.
- **Test.** In `crates/gateway/tests/gateway/second_gateway.rs`: `urgent_exports_cross…` and `an_alert_that_a_backlog_has_caught…`.
- **Cost.** Its first form [slowed alerts](alerts-trickle-after-a-backlog-has-gone.md), and [raised false alarms](second-gateway-on-a-post-raises-false-alarms.md).
- **Left.** It missed some backlogs, so [it now looks for none](urgent-bundles-miss-an-unseen-backlog.md).
