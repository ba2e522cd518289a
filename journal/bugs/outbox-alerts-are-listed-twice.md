# Posts listed an outbox's alerts twice

**Found by** the tester of the clients and connectors, a model. A sensor sent one post three alerts directly, and then 45 through an `Outbox`. Both posts listed 17 of them twice.

**Cause.** The limit on alerts refused one post's copy. That post's line stayed behind from then on, so the copies got different dates, and posts could not match them.

**Fix.** If the limit refuses a copy's booking, the other copies wait for it, and the line that is behind goes first. They wait for no other refusal.

**Bred.** The wait was first 5 s for each alert, and those added up. While another program used up one post's limit, 12 alerts took 38 s to the other post. The tester of this fix, a model, found that (`one-posts-limit-slows-alerts-to-another.py`).
A backlog now has 5 s in all, and 1.25 s more for each alert whose copies leave together.

**Test.** The script of this name.

**Cost.** In a burst, alerts go at the pace of the post with the least allowance left. If that is much under one a second, the copies part, and posts list those alerts twice as before.
