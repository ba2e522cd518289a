# A restored member ended a task whose file it had

**Found by** the tester of the checks on waiting tasks, a model. Those checks had bred it, so no release has it.

**How it showed.** A member read seven groups' files, and was restored from a copy made after them all. A task that waited for the first expired.

**Cause.** A ledger lists only its last four stretches of deliveries, and each group's file is one. After any loss, an older file might have gone to the lost disk, so it did not count.

**Fix.** Before a ledger can forget a post's file, the member copies its deliveries into one note of up to 512 bytes (`inbox/books/handed_files.rs`). A copy of the disk then has just what had been handed over by then.

**Rejected unbuilt.** Storing the ledger's floor when the loss is noted would need no bound. But a restored disk can hear the issuer's floor, and even restart, before the loss shows. That floor covers files which only the lost disk had, and a task would run without its file.

**Tests.** `it_runs_on_a_member_that_is_restored_from_a_copy_with_its_file_and_many_later_ones` and the next in `crates/lab/tests/promises/held_tasks.rs`, and the script of this name.

**A wrong guess, made twice.** A file for one member goes as a plain copy, so the ledger has one stretch and the bug does not show. The tests' helper `send_files` did that too, and now sends to two.

**Cost.** One more note for each group's file from the fourth on. A file that over 100 others have followed still does not count on a restored member that has no record.
