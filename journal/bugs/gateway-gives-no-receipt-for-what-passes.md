# An alert that passed a gateway's backlog got no receipt

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** The peer had it, and its source heard `overdue` and `in_doubt`.
- **Cause.** Only the MQTT bridge could acknowledge a message before its turn, since HTTP had no call for that.
- **Fix.** `POST /v1/inbox/acknowledge`, which the gateway calls once the export is on disk. Such a message is never served in its turn, so the
  gateway now lets go of its record once its position has passed all that it looked at, and not only when the inbox is empty.
- **Test.** Both tests of passing in `crates/cli/tests/node/gateway.rs`.
- **Cost.** One more call in the HTTP interface.
- **Left.** A task that expires in the inbox in front of such an alert ends `in_doubt`, and not `expired`. The node knows only how far its log was
  served.
