# Behind a backlog, a task for a second gateway stuck if it followed a burst of alerts

- **Found by** the second tester of the fixes to the connectors, a model.
- **How it showed.** After 28 alerts, none of three tasks came in 80 s. After ten, all did.
- **Cause.** Urgent bundles [pass a backlog as alerts](alert-waits-behind-readings-for-a-second-gateway.md), and a node takes only so many. The
  first task beyond that crosses as a reading, may not change its class, and holds up its issuer's later ones. Before that fix, nothing passed a
  backlog.
- **Fix, test and cost.** See [the shared account](urgent-bundles-miss-an-unseen-backlog.md).
