# An interrupted `enrol` left data folders with no mark

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** After Ctrl-C and the same command again, up to 9 of 250 nodes started as if they had lost a disk.

**Cause.** The folder was created before its mark, and a repeat took any folder for a marked one.

**Fix.** A data folder is filled under another name and renamed. A successor's is too.

**Test.** `crates/cli/tests/node/procedures.rs`: `an_enrolment_that_could_not_write_a_mark_leaves_no_unmarked_folder`, where the disk runs out of inodes at each step in turn.

**Cost.** One more sync for each node.
