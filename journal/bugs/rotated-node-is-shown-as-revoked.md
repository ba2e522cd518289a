# After a rotation, the post showed a node with good keys as `revoked`

Found by the tester of the edges, a model, with real processes.

**How it showed.** A sensor that sent nothing after the last step of its rotation stayed `revoked`, and never became `silent`.

**Cause.** Only a sign of life from after the revocation counted as the new key's.

**Fix.** A node that has been heard, and whose later keys the post had seen announced before the revocation came, is not shown as revoked.
The first fix also took in a successor that was announced together with the revocation, and so hid a revoked node. test_health.py caught that. A roster now has later keys only after a rotation or `--replace`.

**Test.** `crates/post/src/picture/nodes.rs`: `a_node_is_revoked_until_a_successor_is_heard`.

**Cost.** If a captured node's successor is announced first, the number shows as heard or silent at once.
