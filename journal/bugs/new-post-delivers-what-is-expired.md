# A new post delivers what is reported `expired`

Found by the tester of the groups, a model.

**How it showed.** A drone took a reading to a post that nobody had announced. Its source asked only the old post.

**Cause.** Any post with the joint key delivered, whether or not it would be asked.

**Still open.** Having an added post wait until it is known [hid alerts](added-post-hides-a-carried-alert.md), which is worse, so that was undone. [The account](../posts-that-cannot-deliver.md) has the options and the costs.

**Test.** `added_posts_do_not_deliver_what_would_be_reported_expired_without_their_word`, which is expected to fail.
