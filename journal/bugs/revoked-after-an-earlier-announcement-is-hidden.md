# A node that had once been rotated was not shown as revoked

- **Found by** the tester of the last fixes, a model.
- **How it showed.** Revoked with its successor announced at once, it stayed `heard`.
- **Cause.** The fix in rotated-node-is-shown-as-revoked.md took any earlier announcement for this revocation's.
- **Fix.** The announced keys must be of a later generation than the revoked ones.
- **Test.** `a_node_is_revoked_until_a_successor_is_heard` in crates/post/src/picture/nodes.rs.
- **Cost.** None.
