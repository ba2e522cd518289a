# A gateway acknowledged a peer's live task, which never ran

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** Two sources tasked one device. The node died between the gateway's booking and its submission, and one source's
  first task expired meanwhile. The other source's task was acknowledged, and never ran.
- **Cause.** The gateway submitted by arrival, so a task that was booked after the restart passed its own retry. It then took any
  answer or report for the node's acceptance.
- **Fix.** Tasks for a device go in the order of their bookings, and those with none go last.
- **Test.** `retries` in `crates/gateway/tests`, and `apps/gateway-acknowledges-a-task-that-is-skipped.py`.
- **Cost.** None.
- **Left.** Another program at the gateway's node can still overtake its retry, as [any retry](overtaken-retry-is-accepted-and-skipped.md) can be.
