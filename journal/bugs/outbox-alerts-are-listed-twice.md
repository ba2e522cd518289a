# Posts listed an outbox's alerts twice

**Found by** the tester of the clients and connectors, a model. A sensor sent one post three alerts directly, and then 45 through an `Outbox`. Both posts listed 17 of them twice.

**Cause.** The limit on alerts refused one post's copy. That post's line stayed behind from then on, so the copies got different dates, and posts could not match them.

**Fix.** If the limit refuses a copy's booking, the other copies wait for it, and the line that is behind goes first. They wait for at most 5 s, and for no other refusal, so one post cannot keep an alert from the rest.

**Test.** The script of this name.

**Cost.** In a burst, alerts go at the pace of the post with the least allowance left.
