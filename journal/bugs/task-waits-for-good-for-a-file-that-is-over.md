# A task waited for good for a file that was over

**Found by** the tester of the core, a model.

**How it showed.** A file was skipped in doubt. A task that was then ordered to wait for it did so for its whole lifetime, with nothing to settle, and held up all later tasks.

**Cause.** The issuer gave a wait of 30 days for any file that it no longer held. Neither the post nor the member took a doubt for an end.

**Fix.** All three now do. The node counts the wait from its note of the awaited file, the post says when the file's order is over, and the member does not wait for a file that is in doubt and
not there. So it is mended if either end is upgraded.

**Test.** `waiting_tasks::it_does_not_wait_for_a_file_that_has_ended_in_doubt` and `nor_for_one_that_is_overdue_at_an_issuer_that_then_burns`, and the script of this name.

**Cost.** None.
