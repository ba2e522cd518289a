# An export that expired in the spool was silent

**Found by** the review of the documents, a model.

**How it showed.** Its source had heard `delivered`, and only the gateway's log said otherwise.

**Cause.** `delivered` is final, and for an export it means that the bundle is in the spool.

**Fix.** In part. The gateway counts such exports on disk and adds the count to its node's health, which the posts see.

It was [mended later](export-expires-after-delivered.md), and that entry names the tests.
