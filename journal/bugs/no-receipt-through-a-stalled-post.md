# No receipt comes through a stalled post

Found by the tester of the mixed workloads, a model.

**How it showed.** An application died with a large file in its page. The next post delivered the file, and the source never heard.

**Cause.** The body was kept without limit, in case it was being fetched, and the post passed on no other post's receipt.

**Fix.** The post passes that receipt on, and answers queries with it. [The account](../posts-that-cannot-deliver.md) has the options and the costs.

**Test.** `a_large_file_stays_for_a_slow_application_and_another_posts_receipt_passes_it`.
