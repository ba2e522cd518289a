# A new post delivers what is reported `expired`

Found by the tester of the groups, a model.

**How it showed.** A drone took a reading to a post that nobody had announced. Its source asked only the old post.

**Cause.** Any post with the joint key delivered, whether or not it would be asked.

**Fix.** An added post waits until the source or a founding post knows of it. [The account](../posts-that-cannot-deliver.md) has the options and the costs.

**Test.** `added_posts_do_not_deliver_what_would_be_reported_expired_without_their_word`.
