# A restart left a file's first fragments at the peer, never to be joined

- **Found by** the gateway's fixer, a model, by reading what [longer lifetimes](large-export-outlasts-its-first-fragments.md) would make worse.
- **How it showed.** In a test, a file over `max_bundle_bytes` began again under another creation time. A few such files would fill the peer's share for a month.
- **Cause.** The creation time was only in memory.
- **Fix.** It is on disk, so the second beginning is the same bundle.
- **Test.** In `crates/gateway/tests/gateway/`: `exports.rs`, `a_large_export_that_a_restart…`.
- **Cost.** Spool record 14.
