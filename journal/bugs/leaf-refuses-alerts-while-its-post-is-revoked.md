# A leaf refused alerts while its post was revoked

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** From a lost post's revocation until its successor's announcement, a leaf refused a fire's alert as `NoSuchPost`. A sensor on Linux took its own, and the successor got it.

**Cause.** A leaf took any message only for a post with keys in force. That is needed only for what is encrypted.

**Fix.** An alert may be for any post that the leaf knows. One for the nearest post goes to a revoked post only if there is no other. Readings are refused, as at a node.

**Test.** `trials::alerts_for_a_revoked_post_wait_for_its_next_keys`. The finder's script passes too.

**Cost.** Firmware that names a revoked post in an alert is no longer told so by a refusal.
