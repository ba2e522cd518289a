# A gateway exported a carried task after its lifetime

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** A truck with the task was off for 70 s, and then met a gateway that it had not met. The issuer had `overdue`, and the peer then got
  the task with 66 s to live.
- **Cause, fix and test.** Those of [carried-alert-looks-fresh](carried-alert-looks-fresh.md).
