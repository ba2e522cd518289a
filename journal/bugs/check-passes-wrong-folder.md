# `check` said "good" of a node that would not start

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A node was given another's credentials. `check` passed, and the node exited at each start.

**Cause.** `check` decoded the records but did not compare the owner, and never looked at where the store was.

**Fix.** It does both, and looks at the post's folder too. `--credentials` tries a file before it is put in place.

**Test.** `crates/cli/tests/node/procedures.rs`: `check_fails_another_nodes_folder_and_one_that_is_away`.

**Cost.** None.
