# A stalled post counts messages that have left

Found by the tester of the pilot deployment, a model.

**How it showed.** `inbox_unread` counted 20 readings that another post had delivered.

**Cause.** It counted the log's entries, which stay until the application passes them.

**Fix.** Entries that the application will not be given are left out. `status` now reads each entry for any post.

**Test.** `a_stalled_post_does_not_count_as_unread_what_another_has_delivered`.
