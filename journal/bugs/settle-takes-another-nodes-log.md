# `doubt settle --record` took another node's log

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Device 2 was given the log of device 3, lacked everything by that, and ran a task again.
- **Cause.** Nothing compared the ids' destination with the node.
- **Fix.** A record that has messages, and none for this node, is refused.
- **Test.** `another_nodes_log_is_refused`, in `crates/cli/src/doubt.rs`.
- **Cost.** An MQTT log that has only reports is refused too. An empty file says the same.
