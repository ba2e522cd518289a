# A task for a second gateway travelled unencrypted

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** The task's text lay on a relay's disk.

**Cause.** Small urgent bundles cross the mesh as alerts, which are not encrypted.

**Fix.** The node encrypts an alert that a gateway has marked as in transit, and leaves out the signature for crews,
which would confirm a guess at the text. Receivers needed no change, since they decrypt by a piece's flags and not by
its class. One that cannot be encrypted counts in `pieces_not_encrypted`.

**Test.** `a_relay_cannot_read_an_alert_that_carries_a_gateways_bundle`.

**Rejected.** Sending tasks as readings would put them behind backlogs again.

**Cost.** No format changes. As for readings, the node must know the other gateway's key.

**Left open.** Without that key the task still goes plain, even from a post that would hold a reading back. Waiting for
the key would hold back fire alerts too, since the node cannot tell them from tasks.
[A later fix](task-for-an-unannounced-gateway-travels-unencrypted.md) mends that.
