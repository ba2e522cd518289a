# An adoption that was cut short resumed over a store that had run since

Found by a tester of the operator's tools, a model, by reading.

**How it showed.** The power fails during `embermesh-adopt` on a machine that already has the node's credentials. The service starts, and accepts messages. The operator runs the script again, as its header invites, and it copies the original over the store.

**Cause.** The file `adopting` lets the script overwrite a folder, and only the script removed it.

**Fix.** A node or post that opens the folder removes it too, as it does `lost`. The second run then refuses a folder that is not empty, and both stores stay.

**Test.** `crates/cli/tests/node/procedures.rs`: `an_adoption_that_was_cut_short_is_not_resumed_over_a_store_that_has_run_since`. It failed without the fix.

**Cost.** None.

**Rejected.** Making the node wait while the file is there. The script runs `check` on that very folder, and `check` must fail whatever the node refuses.
