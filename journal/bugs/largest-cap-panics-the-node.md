# The largest `storage_bytes` passed `check`, and the node panicked

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** From 2^62 up, the first message overflowed a share of the store.
- **Cause.** The setting had no upper bound.
- **Fix.** A cap over 2^50 counts as that.
- **Test.** `the_largest_cap_means_no_limit`, in `crates/cli/tests/node/settings.rs`.
- **Cost.** None.
