# A long task for the fleet aborted its post

**Found by** the tester of the peaks, a model.

**How it showed.** A post with 256 MiB died at every try of a task of 48,000 bytes for 4,000 members.

**Cause.** A group's copies go into one commit, which is in memory up to four times over. Admission counted only what stays in memory afterwards.

**Fix.** A group that no commit could hold is refused as `too_large`, with the length that fits. One that does not fit beside the backlog, or beside what already waits for the commit, is refused as
`memory_full`. Several commits would take any size, but a group is accepted for all or for none.

**Test.** `a_task_for_more_members_than_one_commit_has_the_memory_for_is_refused` in `crates/node/src/tests/bad_input.rs`, and the script of this name.

**Cost.** With 256 MiB, a task for 4,000 members can have 11 kB, or 6 kB if that is a limit on address space. Some that used to fit by luck are now refused.
