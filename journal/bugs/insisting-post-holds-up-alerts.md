# A post that insisted on its stall held up alerts

**Found by** the tester of the posts' fixes, a model, on real processes. It was the stated cost of [the fix for two posts in doubt](two-posts-in-doubt-keep-each-others-messages.md).

**How it showed.** One post's application was down, and the other post had one doubt. Alerts took up to 60 s, against none before that fix.

**Cause.** The only post that could deliver stalled itself, to make others give way.

**Fix.** The post that has the stall gives way instead, for a minute in every eleven. It delivers meanwhile, so nothing waits.

**Test.** `a_doubt_holds_up_no_alert_at_the_only_post_that_can_deliver`, and the script of this name.

**Cost.** The second post's doubts wait up to ten minutes for their turn, and a longer transfer of doubts pauses for that minute.
