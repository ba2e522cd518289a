# `enrol --settings` ignored the file's `data`

Found by the tester of the edges, a model, with real processes.

**How it showed.** With `data = "store"`, enrolment marked `data`. The node advised creating its folder empty, started as if it had lost a disk, and skipped its first task.

**Cause.** A node's folder always has the default names.

**Fix.** Settings that move `data` or `credentials` are refused. The error for a missing data folder names the one that enrolment made before it suggests an empty one.

**Test.** `crates/cli/tests/node/procedures.rs`: `settings_that_would_pass_over_the_marked_folder_enrol_nobody`.

**Cost.** Those two are set on the machine.
