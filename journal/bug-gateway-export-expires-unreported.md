# An export that expired in the spool was silent

**Found by** the review of the documents, a model.

**How it showed.** Its source had heard `delivered`, and only the gateway's log said otherwise.

**Cause.** `delivered` is final, and for an export it means that the bundle is in the spool.

**Fix.** In part. The gateway counts such exports on disk and adds the count to its node's health, which the posts see.

**Test.** In `crates/gateway/tests/gateway/`: `keeping.rs`, `an_export_that_expires_is_counted`.

**Why the source is not told.** Nothing may follow a final report, and a notice in its inbox would be a message that its application never
asked for. The receipt could wait for the peer's acknowledgement, but only by leaving the message in the inbox, where one peer that is down
would stop all others' exports once the node's store was full. I did not try that. Nor can a gateway make a peer's acknowledgement mean more
than it does: dtn7 gives it before parsing, and has no custody.
