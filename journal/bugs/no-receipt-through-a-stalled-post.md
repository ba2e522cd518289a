# No receipt comes through a stalled post

Found by the tester of the mixed workloads, a model.

**How it showed.** An application died with a large file in its page. The next post delivered the file, and the source never heard.

**Cause.** The body was kept without limit, in case it was being fetched.

**Fix.** It is kept only while the application is at work. [The account](../posts-that-cannot-deliver.md) has the options and the costs.

**Test.** `a_large_file_in_a_dead_applications_page_leaves_once_another_post_has_delivered_it`.
