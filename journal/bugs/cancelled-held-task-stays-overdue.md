# A cancelled waiting task stayed overdue

**Found by** the tester of the checks on waiting tasks, a model. Commit 9e95c74f had bred it, so no release has it.

**How it showed.** A post restarted between a file's order and its task's. The member was revoked and the task cancelled, and it was still `overdue` after its lifetime.

**Cause.** Only the member's answer could end it. A revoked member gives none, one of 0.5.0 signs for the question unread, and an answer can go with a lost disk.

**Fix.** Once the lifetime is over, and keys of the member have been revoked or no question to it is under way, the node waits 20 s more and ends the task `in_doubt`. It cannot say `expired`, since its restart may have been a restore. A later answer still makes it `expired`.

**A twin.** A task that was cancelled between the two decrees of a member's rotation was never called off there, so a restore could run it. The node now tells the member once it has new keys.

**A wrong guess.** The first fix asked whether the member has no valid keys, and the script still failed. `embermesh revoke` announces a successor's keys at once, and nothing tells that from a rotation.

**Tests.** `a_cancelled_task_of_a_revoked_member_ends_in_doubt_unless_new_keys_let_it_answer` in `crates/node/src/tests/errands.rs`, and the script of this name.

**Cost.** An absent member whose keys were once rotated shows `in_doubt` until it answers, and so does one whose answer comes over 20 s after its receipt.
