# Readings that passed an oversize file were delivered twice

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** 9,000 readings passed a file that was too large for the spool. Once the spool was raised, the far post had 10,871.

**Cause.** [They were remembered](file-larger-than-spool-stops-exports.md) among all other bundles, where the newest push out the
oldest.

**Fix.** They have records of their own, which stay until their turn has come or the inbox is empty. When there are too many, no more pass.
Acknowledging them ahead, as the MQTT bridge does, would need no limit, but the node's HTTP API has no such call.

**Test.** In `crates/gateway/tests/gateway/`: `keeping.rs`, `nothing_that_went_before_its_turn…`.

**Cost.** A spool record with tag 9. One message passes for each 2 KiB of spool, up to 100,000, and then as many alerts again. The rest wait
in the mesh.
