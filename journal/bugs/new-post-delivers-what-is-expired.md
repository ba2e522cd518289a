# A new post delivers what is reported `expired`

Found by the tester of the groups, a model.

**How it showed.** A drone took a reading to a post that nobody had announced. Its source asked only the old post.

**Cause.** Any post with the joint key delivered, whether or not it would be asked.

**A first fix failed.** Having an added post wait until it is known [hid alerts](added-post-hides-a-carried-alert.md), which is worse, so that was undone. [The account](../posts-that-cannot-deliver.md) has the options and the costs.

**No design keeps all three promises.** Enrolment needs no running node. In each of these runs a drone takes a copy and never returns, and the source then asks the old post.

1. There is no new post, and the drone crashes. Every post has answered, so the report must become `expired`.
2. The drone reaches a new post that nobody has announced. The source and the old post hear exactly what they hear in run 1, so the report is `expired`.
3. The drone reaches the same post, and the source and the old post have burnt. The new post must deliver. It hears exactly what it hears in run 2, so it delivers there too.

So one of these must go: `expired` in run 1, delivery in run 3, or the truth of the report in run 2.

| option | verdict |
| --- | --- |
| Report `in_doubt` for every message of which a copy has left. | It gives up run 1. Nearly every message has a second copy, so no fleet would get a final report for any post, to guard against one step taken out of order. |
| Wait for the carriers that the source gave copies to. | It would pass the script, but not the same run with one relay before the drone. |
| Let the new post doubt only what is older than itself. | The script's reading is newer than the post. And a post that replaces a burnt one would hold back the alerts of that very fire. |

None was built. Publishing the announcement first, as the manual says, rules out run 2.

**Fix.** The report claims less. It lists the posts that answered, and is then true in all three runs. The list is stored
and lodged with the report, since the posts that a source knows can change before anyone reads it.

The list is a field beside the outcome. A new outcome would have slipped past every program that waits for `expired`.
No `delivered` follows if the source later hears from the new post, because programs count on nothing following a final
report. The console shows tasks and groups' files, which cannot go to any post, so it needed no change.

**Test.** `its_expiry_names_the_posts_that_answered_and_not_one_that_nobody_has_announced`, and
`groups/expiry-for-any-post-names-no-posts.py`. The tester's script demands that the report not come, which gives up run
1, so that script plays the same run and checks the list.

**Cost.** Such a report takes a few more bytes for each post. A neighbour of 0.6.0 cannot read a lodging that has one, so
those unread reports stay on one disk until the source has an upgraded neighbour.

**The mend lost reports during an upgrade,** as a tester, a model, found. Lodged reports named their posts under a new tag.
A neighbour on 0.6.0 could not decode that, and dropped the whole lodging, so no later final report had a second disk either.
A lodging now keeps its old layout, with the posts in an entry that stands for no report. Lodging such reports apart would
have saved only the others. The test is `groups/expiry-keeps-reports-from-an-older-neighbour.py`.
