# One doubt stops all readings for any post

Found by the tester of the groups, a model.

**How it showed.** A post held one reading in doubt, and the link to the other post barred readings. New readings had no route.

**Cause.** One nearest post was chosen for all classes.

**Fix.** Each class chooses among the posts that it can reach. `Parts` had the same fault, and now respects the bar too. [The account](../posts-that-cannot-deliver.md) has the options and the costs.

**Test.** `a_class_keeps_to_a_stalled_post_if_the_way_to_the_other_bars_it`.
