# An export that the peer refused was deleted

**Found by** the tester of the connectors, a model.

**How it showed.** Between two gateways with default settings, an alert and a 20 MB file were gone after their source had heard `delivered`.

**Cause.** "Not Acceptable" was taken as final, though a gateway also gives it for a class, a route, a size or a key.

**Fix.** The bundle is set aside as in [custody-taken-then-deleted](custody-taken-then-deleted.md), goes behind the others, and is
offered at once in each new session. The twin was at the receiver, which threw away acknowledged fragments when it refused the last. It
keeps them now.

**Test.** In `crates/gateway/tests/gateway/`: `keeping.rs`, `an_export_that_the_peer_refuses…`; `transfers.rs`, `a_file_under_a_wrong_key…`.

**Cost.** Refused bundles can fill the mesh's share. So alerts now have an eighth of a share beyond it, and the gateway looks for them
further on in the inbox (`crates/cli/tests/node/gateway.rs`). A file over the far gateway's `max_bundle_bytes` still waits until that is
raised: joining takes its whole size in memory.
