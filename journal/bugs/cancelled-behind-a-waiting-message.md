# A cancellation was not reported while an earlier message waited at a bridge

**Found by** the tester of the connectors, a model. The issuer heard nothing of its cancelled task.

**Cause.** The node tells of a cancelled message only once its `skipped` entry is acknowledged, since a restored disk could otherwise serve it. The bridge acknowledged such entries ahead of their turn only if it
had published the message.

**Fix.** That condition is gone.

**Wrong guess.** I first meant to tell the source as soon as the bridge disclaims the entry, which would have lost that protection.

**Test.** The script of this name. **Cost.** One call and one sync for each page with such entries.
