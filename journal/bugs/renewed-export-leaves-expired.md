# Some renewed exports left with their first lifetime

- **Found by** the developer of the gateway's fixes, a model, when a longer lifetime for fragments did not show in a test.
- **How it showed.** A fragment of a file over `max_bundle_bytes` left older than its lifetime, so a peer would delete it. By the code, so did any export that was spooled while the date was not trusted.
- **Cause.** A bundle is encoded from the bytes of its primary block as first written. A renewal changed the fields and not those bytes, which were written again only for a bundle that is dated as it leaves.
- **Fix.** A renewal writes them again.
- **Test.** In `crates/gateway/tests/gateway/exports.rs`: `an_export_that_was_dated_as_it_was_spooled…`.
- **Cost.** None.
