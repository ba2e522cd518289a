# Two posts in doubt kept what the other could deliver

**Found by** a model that read [the fix for two stalled posts](two-stalled-posts-keep-what-one-could-deliver.md).

**How it showed.** Two posts lost their disks one after the other. A reading that was in doubt at both stalled the first for good. So the second never stalled, and kept
a later reading that the first could have delivered.

**Cause.** A doubt does not stall a post while all others are stalled, so whichever came first kept the stall.

**Fix.** A post whose doubts have changed insists on stalling for a minute. By the same old rule, the other then gives way. It tries again after half an hour, and ever more rarely,
in case both insisted at once or a turn was cut short.

**Rejected.** A stall could end once the doubts have been passed on. But pieces that are still under way would then come back, and only a stalled post takes another's receipt.

**Test.** `what_is_in_doubt_at_one_post_goes_to_another_although_both_have_a_lasting_doubt`.

**Cost.** If the other post is stalled because its application is down, its messages wait through each such minute.

Insisting was later [replaced by giving way](insisting-post-holds-up-alerts.md).
