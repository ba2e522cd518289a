# Urgent bundles for a second gateway waited behind a peer's readings, or after a burst of alerts

- **Found by** the tester of the last fixes, a model, in [an earlier fix](alert-waits-behind-readings-for-a-second-gateway.md).
- **How it showed.** The far node was full of readings. Alerts and tasks crossed as readings, and never came.
- **Cause.** The gateway saw a backlog only in its own spool, which a peer's readings leave at once. And alerts used up the node's limit, so a task crossed as a reading, which cannot go again.
- **Fix.** It no longer looks for a backlog. Urgent bundles cross as alerts as far as the limit allows, and alerts leave eight of a burst to tasks.
- **Test.** In `second_gateway.rs`: `urgent_exports_cross_as_alerts…` and `a_task_crosses_as_an_alert…`. The tester's two scripts passed too.
- **Cost.** They are routed as alerts in quiet times too. A console that is run on a node that is no post shows them as alarms.
- **Left.** They still wait if the far node is a post, if they are too large for an alert, or beyond the limit.
