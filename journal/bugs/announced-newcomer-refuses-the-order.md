# An announced newcomer made a whole order be refused

Found by the tester of the edges, a model, with real processes.

**How it showed.** The post took a task for it, but no order or group that named it.

**Cause.** The post's picture knew only the credentials, `members.csv` and the nodes that it had heard.

**Fix.** It also asks the node for the announced certificates, which give a role too.

**Test.** `crates/cli/tests/node/procedures.rs`: `an_announced_newcomer_can_join_a_group_before_it_is_heard`.

**Cost.** The post learns of an announcement at its next sample, a few seconds later.
