# Cancelled file is delivered after a lost disk

**Found by** the tester of groups, a model.

**How it showed.** After a lost disk, `group cancel` of a file succeeded, and the members were given the file.

**Cause.** The node cancelled by id alone only for tasks, and the post took `unknown_message` for an outcome.

**Fix.** The node also cancels a file that the post's folder vouches for. It knows only the first piece. My first version left the other pieces of a long file on every disk, so the member now ends those, as it does for a task.

**Test.** `a_file_of_any_length_can_be_cancelled_after_a_lost_disk` in `crates/lab/tests/promises/held_tasks.rs`, and the script of this name.
